# A catch-up left no space for its flush

Found by an independent model tester, in a check of [disk reservations](../design/disk-reservations.md).

**How it showed.** One of three nodes missed 130 MB, and returned with 110 MiB free while another was stopped. It halted with "No space left on device" within two seconds. So did a node that was killed twice during a catch-up, since each start grants a new overdraft.

**Cause.** `DiskReservations.tryReserveEntries` compared the entries with the free space of the file system. It charged them once, although they are written to the WAL and to storage, and it ignored the memtables. The simulated store has none.

**Fix.** Entries must also leave the space for the flush of the memtables and of themselves. The first case now stops with 16 MB free, and ends once the disk is enlarged.

**Cost.** A catch-up on a nearly exhausted disk can wait for the next checkpoint.

**Test.** `DiskReservationsTest`.
