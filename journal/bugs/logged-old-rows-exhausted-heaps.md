# The old rows in a log entry exhausted the heaps

**Found by** two independent model testers. On nodes of 1 GB, a DELETE of 92 MB with default settings, a DELETE of 80 MB with a slot, and an UPDATE that cleared 100 MB with a slot each stopped one or two nodes. All were within the limit of a transaction.

**Cause.** The gateway counted an old row once. The leader copied it into undo pages, and after its reservation into the change log's details. That reservation had no limit. The entry's buffer then doubled while it grew, and the change log copied it twice more.

**Fix.** [`CommitMemory`](../design/commit-memory.md) admits the finished mutation, and refuses with 54000. It also checks after each megabyte that it reads, since a gateway never sees the rows of a delete by keys. The buffer has its size from the start, and the change log copies an entry once.

**Cost.** On 1 GB, one transaction deletes 39 MiB in a partition, where 60 MB used to succeed.

**Tests.** `CommitMemoryTest.statementWhoseOldRowsDoNotFitItsLogEntryIsRefused` and `deleteByKeysInManyPartitionsIsLimitedOnEachNode`.
