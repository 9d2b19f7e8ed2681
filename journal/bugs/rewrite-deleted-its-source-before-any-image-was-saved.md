# A rewrite deleted its source before any image was saved

**Found by** an independent model tester of [the wait for every partition](unavailable-partition-blocked-an-adoption.md).

**Symptom.** Three of four nodes with one replica lost a WAL end with `ALTER ... TYPE`, and all four were killed directly after that statement. The intact node's partitions gave 40001 until the next DDL, and then 294 of 400 rows remained.

**Cause.** A node saves its image at most once a second. The intact partitions had deleted the source rows, and neither the log nor any image defined their copies.

**Fix.** Before a job deletes the data of any relation, the metadata leader saves its image. After such a failure the cluster adopts that image, and repeats the rewrite in the damaged partitions.
The same run on real nodes now serves the other tables without DDL, and has 400 of 400 rows after the documented rename.

| Option | Verdict |
|---|---|
| Each node saves a version before it uses it | Not built. One slow disk would delay every version, and the writes that wait for it |
| The metadata leader saves each version before its rollout | Not built. A catalog can have an eighth of a node's memory, and a rewrite would write it four times while its table is read-only |
| It saves once in every job | Not built. Each `CREATE TABLE` would write the whole catalog, although its loss deletes no older row |
| **It saves once, in a job that deletes data** | Chosen. It changes no message or format, and no write waits for it |

**Cost.** The median of 100 `TRUNCATE` statements in ms, on three nodes with 32 partitions and three CPUs of a busy machine, in three alternated runs:

| Tables | Image | Before | After |
|--:|--:|---|---|
| 50 | 34 kB | 27.6, 26.6, 29.5 | 33.7, 21.4, 24.1 |
| 1,000 | 680 kB | 61.0, 41.5, 40.3 | 67.9, 69.6, 47.8 |

**Limits.** The failure must leave that leader's `control/image`, and the leader must run this release. If the nodes fail during the job, or within a second of one that deletes nothing, an intact partition still gives 40001 until the next DDL. The second case was [fixed later](abandoned-column-left-its-values-to-the-next.md).
A simulated failure at every 2 ms of a rewrite without concurrent writes left all 100 rows each time.

**Wrong guess.** The expected failure read the table under its own name. The saved image gives the state of `sourceRowsOfARewriteThatTheMetadataLogHasLostTooAreReadable`, in which the table must be refused until it is renamed,
since the damaged partitions have not validated their rows. The test now asserts that refusal, and all rows after the rename.

**Test.** `LostBackfillTest.rewriteThatNoImageHasKeepsTheRowsOfAnIntactPartition`. Both cases fail without the save.
