# A dump kept doomed rows under a NOT VALID key

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** An absent parent was inserted with 200,000 children and deleted between the dump's two snapshots. The dump held 199,233 of them.
- **Cause:** A key that had orphans at the first snapshot counted as dangling at the second.
- **Fix:** The order is reversed. The dumped snapshot comes first, and three later ones, each after the running cascades, must still show orphans for every such key. A key that fails this is never dangling again, and the dump starts anew.
- **Cost:** A NOT VALID key with dangling rows is scanned four times instead of twice. Clients that remove dangling keys during those scans [restart the dump](bug-deleted-orphans-fail-dump.md).
- **Test:** `DumpTest.omitsDoomedRowsOfAKeyWhoseParentIsAbsentAtTwoSnapshots`.
- **Still open:** A parent that is created and deleted again before each of the four snapshots still looks dangling. SQL exposes neither a snapshot's tombstones nor a row's reference id, so the dump sees the same rows in both cases. `DumpTest` has it as an expected failure, which retakes each snapshot until it holds doomed rows.
