# A write with thousands of ancestors locks them out of key order (open)

- **Found by:** An independent model tester (lock queues).
- **Symptom:** An `INSERT` of references to 5,000 accounts deadlocked with a transaction that locked two of them in key order.
- **Cause:** A statement that [waits between attempts](write-with-many-ancestors-starved.md) keeps the awaited lock, but releases those before it, and then requests them again.
- **Failed attempt:** Keeping all locks that precede the busy key ended the deadlock. But they then counted toward the transaction's size: an insert within the limit got 54000, and up to 41 of 90 waiting inserts got 40001. It was reverted.
- **Test:** `AncestorLockQueueTest.largeWriteDoesNotDeadlockWithLocksInKeyOrder`, an expected failure.
