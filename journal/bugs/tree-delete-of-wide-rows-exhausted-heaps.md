# A tree delete of wide rows exhausted the heaps

**Found by** two independent model testers. The DELETE of a workspace with 2,000 attachments of 100 kB stopped two or three nodes of 512 MB. With a slot, 800 sufficed.

**Cause.** A tree delete was limited to 1 MiB in each partition, but not in total, and `PreparedBudget` exempted one transaction of any size.

**Fix.** [`CommitMemory`](../design/commit-memory.md) adds up a transaction's shares on each node. A tree above a quarter of its limit gets a no vote, and takes steps.

**Cost.** The partitions that have voted yes replicate their rows in vain: a few megabytes on each node.

**Test.** `CommitMemoryTest.treeOfWideRowsInManyPartitionsTakesSteps`.
