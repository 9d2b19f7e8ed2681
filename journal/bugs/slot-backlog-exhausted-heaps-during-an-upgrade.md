# A slot's backlog exhausted the heaps during an upgrade

**Found by** an independent model tester, as the remainder of [the bug in a finished upgrade](slot-backlog-exhausted-heaps.md).

**Cause.** A leader of 0.4.0 cannot limit a page's first entry, and `ChangeMerger` still read 64 partitions at once.

**Fix.** Before cluster version 6, it reads three at once.

**Cost.** Until the upgrade is finished, a poll takes a round trip for every three partitions.

**Test.** `SlotUpgradeTest.fewPagesOfUnlimitedSizeAreReadAtOnce`. The exit itself needs real heaps: with one of three nodes of 512 MB upgraded, that node sent a backlog of 48 transactions of 7 MB.
