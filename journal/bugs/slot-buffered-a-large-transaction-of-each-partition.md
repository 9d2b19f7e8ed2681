# A slot buffered a large transaction of each partition

**Found by** an independent model tester. On a node of 512 MB, a small INSERT into all eight partitions was followed by 24 transactions of 7 MB in one partition each. Every attempt to read the slot got 54000, although each transaction was a quarter of the limit. Release 0.4.0 did the same.

**Cause.** A page of the change log can exceed its size by its last entry. Above its target size, `ChangeMerger` discarded only the buffers that began later than the first one. The small INSERT began all of them, so each kept the large transaction at its end.

**Fix.** If the buffers still exceed the target, the one that has just grown keeps only the changes at its first timestamp.

**Cost.** The discarded changes are read again.

**Test.** `ReplicationSlotTest.largeTransactionsArriveAfterOneThatSpansAllPartitions`.
