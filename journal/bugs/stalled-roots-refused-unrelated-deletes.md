# Stalled cascades made unrelated deletes fail

**Found by** an independent model tester of the cascade fixes, before their release. While 24,000 small cascades waited for partitions without a majority, deletes that needed only available partitions got 40001.

**Cause.** The [limit on the memory of roots](concurrent-deletes-exhausted-every-heap.md) did not distinguish a root that will stall from one that is gone after milliseconds.

**Fix.** Half as much again as the limit is reserved for small deletes without a known child in a partition whose leader is missing.

Cascades that stalled only at a deeper level still filled that reserve. So the size estimate now reports an unavailable partition at any level, and for a delete that needs the reserve it also contacts the partitions of childless rows.

**Cost.** Up to a sixteenth of the memory budget, and one more round of reads while the roots are at their limit. A descendant outside the estimate's sample is not seen.

**Test.** `CascadeMemoryTest.stalledRootsDoNotBlockDeletesInAvailablePartitions` and `rootsThatStallAtAGrandchildDoNotBlockDeletesInAvailablePartitions`.
