# A paused catch-up blocked a rejoin

Found by an independent model tester, in a check of [disk reservations](../design/disk-reservations.md).

**How it showed.** One of three nodes paused its catch-up at its reserve, with 150 MiB free, and another had lost power. All three ran, but reads got "no reachable leader" until the second node was stopped.

**Cause.** `RaftState.isNeededForQuorum` counts each reachable voter. A suspect one is reachable, but its rejoin entry commits only with the paused replica, which therefore never took its reserve.

**Fix.** A voter also counts as needed while an entry of its leader has stayed uncommitted through four probes that it has rejected. That needs no new message. The heartbeat's `isCatchingUp` was rejected as the signal, since it covers a whole node, and every restart of a peer would spend the reserve.

**Cost.** The partitions first wait for those probes. A leader that stalls for another reason also lets the replica take its reserve.

**Test.** `DiskReservationTest.catchUpTakesTheReserveWhileAnotherVoterIsSuspect`.
