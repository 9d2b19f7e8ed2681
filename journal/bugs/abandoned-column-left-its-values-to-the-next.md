# An abandoned column lost its values, and the next column showed them

**Found by** an independent model tester of [the image that a job saves](rewrite-deleted-its-source-before-any-image-was-saved.md).

**Symptom.** Three of four real nodes with one replica lost a WAL end with `ADD COLUMN c text`. All four were killed 0.2 s after it, and after acknowledged updates of `c`.
The intact node's partitions gave 40001 until the next DDL. Then `c` did not exist, and every table was incomplete. After the documented rename and `ADD COLUMN d bigint`, the updated rows of those partitions had -4 or 4 in `d`.

**Cause.** No image had the column, since only a job that deleted data saved one at its end. A generation skips versions and relation ids, but a column's id is its position, so `d` decoded the bytes of `c`.

**Fix.** The metadata leader saves its image at the end of every job, which removes the special case. The same run now serves all tables without DDL, and the intact partitions keep their values.

| Option | Verdict |
|---|---|
| Save only in a job that adds a column | Not built. It is a second special case, and still loses the rows of a new table |
| Skip column positions in a generation | Not built. The number of lost columns is unknown, and their values stay lost |
| Save each version before any node uses it | Not built. It alone covers a running job, but every version would wait for the disk, with the writes that wait for it |
| **Save at the end of every job** | Chosen. It changes no message or format, and runs beside the job's last broadcast |

**Cost.** Three nodes with 32 partitions on three CPUs of a busy machine, in three alternated runs. The image grows to 390 kB, and the cost of a statement with it.

| | Before | After |
|---|---|---|
| `CREATE TABLE` 51 to 1,000, in total | 22.9, 15.9, 25.7 s | 27.3, 23.6, 31.2 s |
| `ADD COLUMN` with 50 tables, median | 31.6, 22.9, 27.3 ms | 31.6, 28.2, 48.5 ms |
| `ADD COLUMN` with 1,000 tables, median | 45.1, 29.8, 46.7 ms | 31.9, 36.1, 46.8 ms |

**Still open.** The loss remains if the nodes fail while the job runs, if that leader's `control/image` is lost too, or if the leader runs 0.4.0.

**Wrong guess.** The first run wrote `c` with one `UPDATE` of all partitions, and `d` was then NULL everywhere. Only updates of single rows showed the wrong values.

**Tests.** `LostBackfillTest.columnThatNoImageHasKeepsTheValuesOfAnIntactPartition` fails without the save. `columnOfARunningJobKeepsTheValuesOfAnIntactPartition` is expected to fail.
