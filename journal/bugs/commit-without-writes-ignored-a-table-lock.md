# A row lock holder without writes committed under LOCK TABLE

- **Found by:** An independent model tester (recorded histories).
- **Symptom:** A block held `FOR UPDATE` on a row while another held `LOCK TABLE`, and both committed.
- **Cause:** [The rule](lock-table-ignored-references-and-row-locks.md) was checked with a commit's writes. A commit without writes only compared its lock tokens.
- **Fix:** Both paths call `ConstraintChecker.checkRowLocksCanCommit`.
- **Cost:** Such a commit waits for the block, and gets 40001 if that commits.
- **Test:** `TableLockTest.commitWithoutWritesWaitsForTheLock`.
