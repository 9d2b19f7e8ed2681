# Concurrent deletes of rows of 600 kB stopped all nodes

**Found by** a model developer, while testing a higher limit on deletes. Whether the earlier limit had the same fault was not tested.

**Symptom.** Six concurrent deletes of 76 MiB each ended three nodes of 1 GB with `OutOfMemoryError`. With rows of 100 kB, all six committed.

**Cause.** G1 gives an array of half a region or more whole regions, so each row took 1 MiB at the gateway and again at the leader. Both counted 600 kB.
The leader also counted a row only once until it had read all of them.

**Fix.** Both count whole regions (`MemoryBudget.estimateWastedBytes`), and the leader counts the rows of a large delete twice from the start.
Six concurrent deletes then committed at 42 MiB, and got 54000 at 58 and 76 MiB.

**Cost.** A transaction deletes or replaces up to half as many bytes in rows just above 512 kB.

**Test.** `CommitMemoryTest.rowsAboveHalfARegionCountAsWholeRegions`.
