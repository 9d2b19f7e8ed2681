# Bulk work that stalled every event loop

RocksDB delays all writes at three immutable memtables and stops them at four. An event loop writes synchronously, so a
stall stops its clients too. Three kinds of background work caused pauses that the mix's p99 showed.

| Work | Symptom | Evidence |
|---|---|---|
| 24 replicas of 731,000 rows move to one node | p99 926 ms at 5,000 requests/s, on a quiet 32-vCPU machine | 33 delays and 23 stops in the recipient's RocksDB log, in a local run of 36 s |
| A cancelled or dropped index on 4,096 partitions | p99 2,040 ms, locally | Stops in the same log. A memtable is switched after 256 range deletions, so a drop makes 16 |
| Any rollout on 4,096 partitions | p99 119 ms against 19 ms, locally | Not a stall: 4,096 log entries were queued at once ahead of the clients |

## Options

- **Ingest snapshots as SST files.** The recipient spent 5.7 CPU-seconds per replica: 31% compaction, 20% memtable
  inserts, 18% flushes. Ingestion would remove most of that. But the rate was already above the required 30 moves a
  minute, and the fault was the stall. Not built.
- **A byte rate limit.** The right value depends on the disk and on the other writes.
- **Wait for the store** (chosen). Snapshot chunks and drops wait while two memtables or more than 24 level-0 files are
  pending. A checkpoint adds one memtable without waiting, so the limit went from four to five. `WriteBacklogTest` checks
  that the order holds.

The staged file is now synced every 4 MiB instead of once, as a precaution that was not measured separately.

A rollout keeps 192 fence requests in progress. Locally, ADD COLUMN on 4,096 partitions then took 0.3 s instead of 0.13 s.

## Results

Local, on 12 reserved vCPUs of a busy machine, at 5,000 requests/s, one run each. No RocksDB log had a stall afterwards.

| Change | p99 before | p99 after |
|---|--:|--:|
| Snapshots wait for the store (before: the quiet machine) | 926 ms, 46 moves a minute | 49 ms, 29 moves a minute |
| Drops wait for the store, 48 at a time | 2,040 ms | 483 ms |
| A drop deletes a range from 200 keys on, not 1,000 | 483 ms | 86 ms |
| 192 fence requests at a time | 119 ms | 23 and 41 ms |

I suspected the single flush thread of limiting the moves, and tried two. But flushes had been busy for only 28 of 49 s, and
the trial (42 moves a minute, without the mix) was no better than the 40 before any change. It was not kept.

## No stall at all

Bulk work waited for the store, but client writes could still reach RocksDB's limits on a slow disk, and then blocked every loop and the heartbeats.

| Option | Verdict |
|---|---|
| Write with `noSlowdown` and keep refused batches | Reads must see those batches, so each needs an index, and their memory has no bound |
| Postpone applying committed entries | Breaks the rule that the applied index equals the commit index, on which reads and leadership changes rely |
| Turn RocksDB's limits off, and delay the log's next sync at the same limits (chosen) | The node then behaves as with a slow disk, which is simulated and measured: it accepts a bounded backlog, holds its commits, and gives its leaderships away |

The memtables can so exceed their budget by about that backlog. `WriteBacklogTest` writes with flushes stopped. The effect on latency was not measured.

The log on standard error was the last write from a loop. It now goes through a queue. The simulator fails any test in which a loop of a started node touches its disk.

One stress run with 200 clients then exhausted the heap of a 512 MB node, whose live heap is otherwise 70 to 90 MB. I suspected the records that wait for the log: 32 MiB, beside a frame of
the same size that is being written, none of it in the budget. The limit is now an eighth of the budget. But a planted stall of 6 s did not reproduce the exit without that change, so the cause is not proven.
The exit returned, and heap dumps showed [other causes](memory-budget.md#exits-under-stress).
