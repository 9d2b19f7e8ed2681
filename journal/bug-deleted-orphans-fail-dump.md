# A dump failed while dangling rows were being deleted

- **Found by:** An independent model tester (fixes of memory and dumps).
- **Symptom:** With 20 deletes a second in a table with a NOT VALID key, the dump abandoned every snapshot and failed after about 80 s.
- **Cause:** [An earlier fix](bug-dump-keeps-doomed-rows.md) required every dangling key to have orphans at three later snapshots, which a shrinking set never has.
- **Fix:** After a restart, three earlier surveys confirm the keys, unless a key has gained rows or a cascade that can reach the parent table runs just after the snapshot. Undoing the earlier fix would have brought deleted rows back into dumps.
- **Cost:** Such a table is scanned five times.
- **Test:** `DumpTest.dumpsWhileDanglingRowsAreDeleted`, and one test for each of the two conditions.
- **Still open:** The dump still fails if such a cascade runs at every attempt while dangling keys keep disappearing. A restarted dump keeps doomed rows, at most as many as were dangling, if their absent parent is inserted and deleted just before the snapshot and that cascade ends before the next query.
