# A large catalog or schema change ended every node, again at each start

**Found by** an independent model tester (schema changes, and another that followed leads).

**Symptom.** `ADD body text DEFAULT repeat('x', 30000000)` ended a majority of 1 GB nodes. Nine defaults of 5 MB put all of them into a crash loop. So did `ADD VALUE` on an
enum of 9,000 labels that 60 tables use.

**Cause.** Nothing bounded the catalog or a job, and every node loads both at its start. A job holds each changed table once for each step and each step of its rollback, and each
column holds a copy of its enum. Two more places grew: the 256 deltas that a node retains, and the default of a dropped column, which was never released.

**Fix.** `CatalogLimits` refuses a change with 54000 before it is logged, by an estimate of its heap. Each node states its memory budget in its heartbeat, and the smallest counts.
A change that does not enlarge the catalog is always within that limit, so an oversized one can shrink. The retained deltas are bounded in bytes, and a dropped column loses its value.

**Rejected.** A fixed limit would be too low for large nodes, or too high for small ones. The encoded size understates enum labels about fivefold by our estimate, and computing it
allocates what it is meant to refuse.

**Measured.** Three 512 MB nodes were filled to the limit with defaults, with enum columns and with 2,200 tables, and were killed and started after each. None ran out of memory.

**Cost.** A new limit, one pass over the catalog for each DDL statement, and a field of cluster version 4. Until that version is active, the receiving node's budget counts. 

**A cluster that is already in the loop.** A start failed while it encoded an image of 80 MB, beside several decoded copies. Equal large defaults are now one array, and an image or checkpoint
is encoded with one copy. Three 1 GB nodes that the previous release had left in the loop then served with the same memory, and dropped the large tables. One node still exited three times
before that, since the storage batch copied a checkpoint up to three times more. A value of 1 MiB or more now goes to RocksDB without a batch, after the earlier writes of its group. Three such nodes then started, wrote,
were killed, started again and dropped the tables without an exit. Copies of them, which exchange whole images, had three exits until schema versions shared a decoded default (`LargeDefaultTest`),
and none in one run afterwards. An image is still sent as one message, so a catalog that is larger still may need one start with more `--memory`.

**Tests.** All cases of `CatalogSizeTest` failed before the fix. `ImageStoreTest.historyOfLargeChangesIsShort` covers the deltas, and `SealedCodecTest` the encoding.
`GroupBatchesTest` allocated 25 MB for a value of 8 MiB before its fix.
