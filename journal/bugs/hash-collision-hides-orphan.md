# A hash collision kept doomed rows in a dump

- **Found by:** A model review of this journal.
- **Symptom:** A collision search gave the keys `gbgbiehbaiihkegk` and `lhccfkgnnikmlnbl`. A dump during the cascade of one kept its children, because the other existed.
- **Cause:** `OrphanFinder` compared 64-bit hashes of the keys.
- **Fix:** It compares their texts, as `DanglingReferences` does.
- **Cost:** An estimated 100 bytes for each parent instead of 32, so the slower lookups on the server begin at smaller tables. The time was not measured.
- **Test:** `DumpTest.omitsDoomedRowsWhoseKeyHasTheHashOfAnotherParent`.
