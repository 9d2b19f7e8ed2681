# A write with thousands of ancestors locked them out of key order

- **Found by:** An independent model tester (lock queues).
- **Symptom:** An `INSERT` of references to 5,000 accounts deadlocked with a transaction that locked two of them in key order. Beside many busy accounts it could take over 60 s.
- **Cause:** A statement that [waits between attempts](write-with-many-ancestors-starved.md) kept the awaited lock, but released those before it, and then requested them again. It also repeated its whole walk for each busy row.
- **Failed attempt:** Keeping all locks that precede the busy key ended the deadlock. But they then counted toward the transaction's size: an insert within the limit got 54000, and up to 41 of 90 waiting inserts got 40001. It was reverted.
- **Fix:** The retry carries the keys of all ancestors. The statement keeps its locks, takes the remaining ones in order, and walks once more. That memory comes from `ancestor_waits`, not from `write_buffers`, and the next attempt's size omits those locks, as the first one's did.
- **Cost:** The earlier ancestors stay locked during the wait, as they do for a smaller write. While other waiters fill `ancestor_waits`, a statement still waits for the busy lock alone, and can get 40P01.
- **Test:** `AncestorLockQueueTest.largeWriteDoesNotDeadlockWithLocksInKeyOrder` and `largeWriteWalksItsAncestorsOnlyTwiceHoweverManyAreBusy` fail without the fix. `waitDoesNotCountTheAncestorsAgainstTheSizeLimit` guards against the failed attempt.
