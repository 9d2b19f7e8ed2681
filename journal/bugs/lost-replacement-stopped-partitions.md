# Losing a replacement node stopped partitions for good

**Found by** an independent model tester (operator's tools). Release 0.2.0 has the same rule.

**Symptom.** One node of three was emptied, and emptied again while it received its replicas. Some partitions never had a leader again, although the other two nodes held every write.

**Cause.** A move passed through the voters {A, B, lost, new}, whose majority of three needs the new node. A configuration counts as soon as it is appended, so A and B could neither commit nor undo it.

**Fix.** That step is now a joint configuration of {A, B, lost} and {A, B, new}, in which A and B are a quorum. One method decides quorums for elections, commits and reads.

**Rejected.** Removing an unreachable voter first passes through {A, B}. If that voter was only restarting, the loss of A alone would then stop the partition for good.

**Cost.** None measured. It needs cluster version 4, and does not revive a partition that is already in this state.

**Incomplete at first.** A move away from the leader's own node kept four plain voters, and an independent model tester (recovery) lost partitions by killing a leaving node together with its replacement.
The leader now names itself as the old voter, and transfers its leadership within the joint configuration.

**Tests.** `MoveTest.survivesTheLossOfAReplacementDuringItsPromotion` and `survivesTheLossOfALeaderAndItsReplacement` failed before their fixes.
