# A restarted node was sent a full share of replicas

Found by an independent model tester.

**How it showed.** A node with a small disk was killed while it led the metadata group. After its restart it was sent an equal share of the replicas, and halted with status 70.

**Cause.** Disk reports are only in the leader's memory, and a member without one had no limit. The plan was not revised when the report arrived.

**Fix.** A member without a report is limited to what it holds, and its first report starts a new plan. A node measures its disk before its first heartbeat. See [disk reservations](../design/disk-reservations.md).

**Cost.** A new metadata leader plans one second after the last first report, or again after a late one.

**Test.** `DiskReservationTest.newMetadataLeaderPlansNothingForANodeWithoutAReport`.
