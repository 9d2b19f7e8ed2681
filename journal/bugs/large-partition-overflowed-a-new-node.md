# A large partition overflowed a new node

Found by an independent model tester.

**How it showed.** A node with 640 MiB free joined, was sent a partition of 340 MB, and halted with status 70.

**Cause.** The limits count replicas of the mean size, and an installation needs twice the size of its replica.

**Fix.** The offer has the size, the recipient declines it, and the metadata leader picks another node or leaves the replica where it is. See [disk reservations](../design/disk-reservations.md).

**Cost.** A declined replica is offered again every five minutes.

**Test.** `DiskReservationTest.decommissionPassesALargePartitionToANodeWithSpace`.
