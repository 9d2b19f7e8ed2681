# A restart discarded a diverged history

Found by an independent model tester (operator procedures).

**How it showed.** All nodes restarted 65 s after "have diverged". The partitions then served one history, the other replica's acknowledged writes were gone, and `kindb check` was clean. A restart after 8 s reported the divergence again.

**Cause.** The divergence was held in memory only, and a restart relied on detecting it again. A restarted log begins at its checkpoint. Once that covered the conflicting entry, the leader sent a snapshot, which bypasses `DivergenceGuard` and replaced the other history.

**Fix.** The replica that detects a conflict creates `replication/diverged/<group id>` and starts as diverged from then on. A diverged replica declines snapshots. Notified members record nothing, so the operator can still start them without the detecting node and dump their history.

**Rejected.** Recording the notice on every member would prevent that dump. A snapshot carries no earlier terms, so its recipient cannot compare the histories without a format change.

**Cost.** One directory listing at start-up. A restart of all nodes no longer returns such a partition to service. If the replica with the minority history led, the others can be the ones that detect the conflict, and the operator must delete their markers before the dump.

**Limit.** A replica that first meets the other history after the leader has compacted the conflicting entry detects nothing, and installs the snapshot. That is part of the known loss after an undetected rollback, and `DivergedRestartTest.groupRefusesIfTheHistoriesFirstMeetAfterACheckpoint` is its expected failure.

**Test.** `DivergedRestartTest.groupRefusesAndKeepsBothHistoriesAfterARestart` failed before the fix with one installed snapshot.

**Returning the node.** Another tester started the detecting node after the others had replaced its replicas, and the partitions that moved back to it stopped. A marked replica ignores its removal too, so deleting the marker at a removal had no effect. That stays, since the removal would erase the last copy of its history.
