# A dump omitted the children of lost parents

- **Found by:** An independent model tester (operator procedures).
- **Symptom:** After an incomplete table was renamed to `incomplete_item`, `kindb dump` exited with 0 and omitted 99 of the 300 rows of an intact child table. Under SET NULL it cleared their references, and under NO ACTION the dump did not restore.
- **Cause:** The dump took each reference without a parent under a validated key for an unfinished cascade step. An incomplete table has lost rows without any delete.
- **Fix:** If a validated key to a table whose name starts with `incomplete_` has rows without a parent, the dump abandons its snapshot, and tells the operator to drop the key. It fails after 60 snapshots.
- **Docs:** The procedure for an incomplete table failed with 55000 if the table had foreign keys. It now drops them first.
- **Failed attempt:** Treating the key as NOT VALID kept the rows of a running cascade too, because `kindb.doomed_keys` omits validated keys.
- **Cost:** One more scan of both tables for each such key. A healthy table with such a name needs a snapshot without a running cascade from it, or another name.
- **Test:** `DumpTest.restoresRowsWhoseParentsAreLost`, which presents a key with dangling rows as validated. `keepsKeyToAnIncompleteTableValidatedIfNoParentIsLost` and `omitsDoomedRowsOfAKeyToAnIncompleteTable` cover healthy tables.
