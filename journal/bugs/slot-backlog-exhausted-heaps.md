# Reading a slot's backlog exhausted the heaps

**Found by** an independent model tester. On three nodes of 512 MB, a slot had a backlog of 48 transactions of 7 MB in different partitions. When its consumer connected, two nodes exited with `OutOfMemoryError`.

**Cause.** `ChangeMerger` reads 64 partitions concurrently, and a page has at least one log entry, whatever its size. The leaders and the consumer's node held all those pages before the merger could discard any.

**Fix.** Concurrent reads have `ReadChanges.maxEntryBytes`, and end before an entry above 256 kB. A partition that then makes no progress is read without that limit, one partition at a time.

**Cost.** A new field in cluster version 6, so the fix applies once an upgrade is finished. A leader reads a large entry from its storage up to two more times, and large entries no longer arrive in parallel. The effect on throughput was not measured.

**Tests.** `ChangeLogTest.limitedPageEndsBeforeEveryChangeThatMayNeedALargerEntry` tests the limit, and `ReplicationSlotTest.backlogLargerThanTheReadersMemoryArrivesInCommitOrder` the order. The exit itself needs real heaps, and has no JUnit test.
