# A small node refused bulk inserts that it had run safely

**Found by** running the loaders of an independent model tester (scale).

**Symptom.** A 512 MB node gave 54000 for an `INSERT` of 50,000 narrow rows with one or two foreign keys. The previous release ran it.

**Cause.** [Counting index entries](index-entries-not-counted.md) raised the size of such a transaction above the unchanged share.

**Fix.** Entries may exceed the share by 480 bytes a row, and by 16 MiB in all. The transaction then reserves the whole share, so at most 32 MiB are unreserved on its gateway.
With two clients, inserts within 7% of the limit ended no node: with 5 and 20 indexes on three nodes of 512 MB, and with 2 and 5 indexes on 1 GB.

**Failed attempt.** Omitting the first 160 bytes of each row's entries from the estimate. Two concurrent blocks of 199,950 rows with five indexes then ended a 1 GB node.

**Cost.** Up to 32 MiB of the heap outside the budget. Larger indexed inserts that the previous release accepted are still refused.

**Tests.** `TransactionMemoryTest.shortEntriesMayExceedTheShare` failed before the fix.
