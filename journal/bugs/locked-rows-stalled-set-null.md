# Locked rows stalled a SET NULL cascade

**Found by** an independent model tester of the cascade fixes, before their release. While 30 clients kept locking 400 of 30,000 rows each for 4 s, a SET NULL under a composite index
was unfinished after 80 s. Unrelated cascades of one row took 16 s.

**Cause.** Each locked row got a transaction of its own, which [reserved 128 kB](set-null-transactions-exhausted-the-heap.md) during its wait. So a few dozen rows waited at a time, and the batches of all cascades queued behind the others.

**Fix.** A batch never waits for a lock. The transactions that do are counted at their estimated size, up to 2 MB for each loop. Further steps are sent again, and wait at their partitions without a reservation.

**Cost.** Up to 2 MB for each loop outside the memory budget.

**Test.** `CascadeProgressTest.setNullTransactionsWaitForTheirLocksConcurrently`: 377 of 600 locked rows waited for memory, and now none does.
