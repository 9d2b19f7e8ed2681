# A dump failed while dangling rows were being deleted

- **Found by:** An independent model tester (fixes of memory and dumps).
- **Symptom:** With 20 deletes a second in a table with a NOT VALID key, the dump abandoned every snapshot and failed after about 80 s.
- **Cause:** [An earlier fix](dump-keeps-doomed-rows.md) required every dangling key to have orphans at three later snapshots, which a shrinking set never has.
- **Failed attempt:** After a restart, three earlier surveys confirmed the keys. The dump still failed while cascades kept running in the parent table, and could keep the rows of a cascade that ended just after the snapshot.
- **Fix:** The dump [reads the tombstones of its snapshot](dump-keeps-doomed-rows.md), and takes no other.
- **Test:** `DumpTest.dumpsWhileDanglingRowsAreDeleted` and `keepsSnapshotDuringUnrelatedCascadeWhileDanglingRowsAreDeleted`.
