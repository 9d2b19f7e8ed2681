# Moves that could not run blocked all repairs

**Found by** two independent model testers (replication and operations).

**Symptom.** With two of six nodes dead, repairs stopped, and 74 to 111 available partitions of 256 stayed at two live replicas.

**Cause.** `MoveScheduler` started moves of groups without a majority. They never finished, and filled the eight slots of each recipient.

**Fix.** A move starts, and holds slots, only while its new nodes and a majority of its old ones are live.

**Cost.** When a majority returns, a node can briefly have more than eight moves. The limit on concurrent snapshots still applies.

**Tests.** `RepairTest.partitionsWithoutAMajorityBlockNoOtherRepair`, `MoveSchedulerTest.movesThatHaveLostTheirMajorityHoldNoSlot`.
