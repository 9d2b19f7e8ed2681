# A write with thousands of ancestors locked them out of key order

- **Found by:** An independent model tester (lock queues).
- **Symptom:** An `INSERT` of references to 5,000 accounts deadlocked with a transaction that locked two of them in key order.
- **Cause:** A statement that [waits between attempts](bug-write-with-many-ancestors-starved.md) kept the awaited lock, but released those before it, and then requested them again.
- **Fix:** It keeps all locks that precede the busy key, as a statement that waits with its graph does.
- **Cost:** Those rows stay locked during the wait. The statement still repeats its walk for each busy row.
- **Test:** `AncestorLockQueueTest.largeWriteDoesNotDeadlockWithLocksInKeyOrder`.
