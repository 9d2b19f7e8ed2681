# A returning node filled its disk and halted

Found by an independent model tester.

**How it showed.** A node with 300 MiB free returned after 560 MB had been loaded, and halted with status 70. After the next start it stayed full, since no compaction fitted.

**Cause.** Entries and snapshots for an existing replica ignored the free space. In one run the error was "Max allowed space was reached", with 80 MB free: the limit for compactions also failed flushes.

**Fix.** Committed entries and snapshots stop where a compaction still fits, and the replicas that do not fit move away. The limit of `SstFileManager` and its compaction buffer are both raised by 2^60, so only compactions meet it. See [disk reservations](../design/disk-reservations.md).

**Cost.** The node can be full until it has shed its replicas, which took 11 s in the same case.

**Test.** `DiskReservationTest.returningNodeShedsWhatItCannotCatchUpWith`, `nodeThatCannotShedCatchesUpAfterDeletes` and `nodeFarBelowItsReserveReceivesTheDeletesThatItHasMissed`; `RocksStorageTest.flushSucceedsBeyondTheSpaceOfCompactions`.
