# A repair filled the remaining disks

Found by an independent model tester.

**How it showed.** One of four nodes died. The others had 50 MiB above the threshold of low space. The repair made two of them full, and writes got 53100 until an operator acted.

**Cause.** The planner exceeds a disk limit when a copyset would lack a member, and twelve moves started on the recipient's state before any of them.

**Fix.** The recipient reserves each snapshot, and declines a new replica that would leave its disk low. See [disk reservations](../design/disk-reservations.md).

**Cost.** The partitions that do not fit keep two replicas until there is space.

**Test.** `DiskReservationTest.repairTakesOnlyWhatFitsAndResumesWithMoreSpace`.
