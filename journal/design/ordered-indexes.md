# Ordered indexes

**Problem.** An index is placed by a hash of its first column, so a range of that column asks all partitions: 4,096 seeks to find the next job of a queue.

**Decision.** `WITH (ordered = true)` puts all entries in the partition that the index's id selects. The key codec already chose each entry's partition, so builds,
audits, cascades and scans needed no change, with one exception: a co-located cascade removes entries as key ranges of its own partition, and must treat such an index as foreign.

| Option | Why not |
|---|---|
| Split points, with ranges that move | The real solution for large tables, but a second placement mechanism with its own moves |
| A few hashed shards that a scan merges | It would raise the limit on writes and size. The cursors know one partition or all, and need a list. It can be added as a count beside the kind |
| An ordered `UNIQUE` index | A foreign key's reverse entries lie beside the referenced entry, which they find by its hash |
| One seek for each event loop, without an option | Keys begin with their partition, so that a move is one range. It needs a second, derived copy of each index |

| Statement, in ms, with the setup of `docs/planning.md` | Hashed | Ordered |
|---|--:|--:|
| Next job by `run_at` | 50 | 1.1 to 3.0 |
| Newest 20 comments | 81 | 0.6 to 1.9 |
| `max(id)` | 74 | 0.5 to 0.8 |
| Next 1,000 tasks by `updated_at` | 205 | 55, and then 7 to 10 |

The last row's 55 ms were no scan. The result exceeded the buffer of 256 kB, so it streamed, and streaming pins the snapshot in all partitions. A query under `LIMIT` now buffers up to 2 MB.

**A wrong guess.** I expected the index to bring a queue near PostgreSQL's rate. Eight workers reach a tenth of it, at 22 ms a job, although the query alone takes 1 to 3 ms. The node counted 30,662 read restarts in a session with 24,000 jobs, so the likely cause is a restart at a global snapshot, which asks every partition.

## Job queues

Eight simulated workers took 800 jobs from three nodes with 256 partitions, each with `DELETE ... WHERE id = (SELECT ... SKIP LOCKED)`. Each row includes the earlier ones.

| Change | Simulated ms a job | Row reads a job | Lock requests a job |
|---|--:|--:|--:|
| Before | 30.7 | 451, and 140 for barriers | 27 |
| Read the rows in their newest versions, outside the snapshot | 18.7 | 194 | 30 |
| Send the removal of a stale entry at once | 17.6 | 140 | 30 |
| Apply it at once too | 14.7 | 32 | 31 |
| A first page of 13 entries instead of 33 | 14.7 | 14 | 13 |

Restarts were one cause, as guessed. The larger one was that a taken job's entry stayed for up to 400 ms, and every worker read the rows of all those.
Sending the removals at once did little by itself: the index's leader waited 100 ms for more. Removing the entry in the job's own commit was not tried, since it adds a participant.

With all four changes, real nodes took 1,633 and 1,645 jobs a second, 0.30 to 0.32 times PostgreSQL's rate. But reading the newest versions [gave wrong answers](../bugs/skip-locked-returned-a-later-row.md), and was removed with the smaller page.
The removal of stale entries alone gives 22.9 simulated ms and 180 reads a job, and nearly every job restarts once.

Two things remain to try. A restart could keep its uncertain snapshot instead of taking a global one. And a lock flag in a row's read would save two rounds:
a worker first tries the oldest row, which another usually holds, then probes the rest, and then races the others for the first free one.
