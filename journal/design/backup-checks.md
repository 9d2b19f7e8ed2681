# Checking and measuring backups

## Problem

Backup had passed 47 simulated restores, no mutation, and no run under load. The goal was 10,000 seeds, and two CPUs were available for them and for every measurement.

## Seeds

| Option | CPU-s a seed | Restores a seed | Verdict |
|---|---|---|---|
| The scenario `FAULTS` | 8.7, over 30 seeds with the JIT compiler's share | 0.5 | Kept, for its other workloads |
| A scenario `BACKUP`: two workloads, until 100 operations are restorable, without the source's checks | 2.7 over 80 seeds, of which the compiler took about half | 1 | A profile gave the restore 2% of that |
| **The same with five restores** | | 5 | Chosen. Half of them lose a node's power during or after the load, and a quarter add a node |

Seed 229 found `../bugs/first-base-open-start.md`. Seeds 142 and 181 failed by a mistake of the test: its checker read a replica that was moving to the added node. Both pass, with the same cuts, once it waits for the moves.

The first crashes were timed from the start of the nodes, and none of 95 restores had to be repeated: discovery takes longer than the load. Timed from the first read of the store, 10 of 120 were.

## Mutations

| Mutation | Invariant | Caught by |
|---|---|---|
| `log-close-proposals` | L2 | Seed 1, as a gap without a full disk. The sum of offsets turns the lost entry into a new base, so the scenario must forbid such gaps to see it |
| `log-close-leadership` | L2 | `ChangeLogTest`. It survived 120 seeds |
| `base-closed-start` | L2 | `PointInTimeRestoreTest` |
| `log-vote-stamp`, `restore-cut-end`, `restore-catalog-cut` | L3 | Seed 1 |
| `base-earliest-cut` | L3 | Seed 5, where a read of the inconsistent cluster overflows the stack |
| `log-open-block`, `log-trim-bound` | L4 | Seeds 1 and 3 |
| `log-unavailable` | L4 | `ChangeLogTest`, after one more assertion |

All ten were caught again at commit 1da05dda, those of the simulator within eight seeds.

An uploader that ignores `LogUnavailable` survived for several minutes of seeds, presumably because the sum of offsets is a second guard. It is not in the list.

## The cost to the mix

| Method | CPU-µs a request, with and without | Why it failed |
|---|---|---|
| Three nodes and the generator on two CPUs, saturated, in alternating blocks of 20 s | 245, 188, 248, 174 and 224, 204, 174, 192 | The machine's load reached 178, and the blocks vary by more than the effect |
| Two one-node clusters at once, saturated, each backed up in turn | 66, 77, 97, 86, 79, 86 and 79, 71, 111, 133, 72, 82 | The two got unequal shares of the CPUs, so their batches differed |
| The same at a fixed rate | None | It was interrupted before its report |
| **One cluster, in blocks without, with, with and without a backup**, saturated, on 12 quiet CPUs | 160, 153, 157, 177, 158, 165 and 143, 134, 157, 147, 146, 136 | It did not fail: `docs/performance.md` has its rates. The order cancels the drift, which is about 6% in a run |
| The same at 3,000 requests/s on three busy CPUs | 556, 521 and 533, 502 | The nodes idle between requests, which dilutes the share |

The guess from a first profile, 2%, was too low. Another, of 35 s at 9,000 requests/s, also finds only 2% in the log and the backup: 1.1% in `ChangeLog`, 0.6% in the upload, and 0.3% in the leaders' reads.
It had no flush or compaction of the log, so those, and the cache misses that the blocks cause, are the suspects for the other 7%. That is not verified. The next step is to keep a log that is archived within seconds out of RocksDB's flushes.

The first base cost 20 to 42% of the saturated rate for 11 s. Its partitions had 0.8 MB each, and the pause is proportional to an object's size, so it was hardly paced. The JIT compiler also meets the log's code for the first time then.

## Speed

`docs/performance.md` has the figures. At commit 5e9e5ae0, on two CPUs, a base of 50.5 million rows took 69, 61 and 73 s, and its restore 55 to 58 s. At 2.8 million rows a restore was only five times as fast as one from a dump, and a profile gave 37% to the JVM's start and compilers, 17% to clearing new pages, and 8% to RocksDB.
The guess that the SST writer needed work was wrong: at 50 million rows the unchanged code loads 13 times the small dump's rows a second. Loading those rows with COPY took 42 minutes, partly beside a simulator, which is why only 400 seeds ran on the final code.

On three CPUs a node pins its two loops, and all workers share the third, so the same base took twice as long as on two. Its profile has 50% in RocksDB's iterator, 20% in Zstandard, and 21% in G1's marking, probably because each 4 MiB chunk is copied into several humongous arrays.
Without pinning it took 135 and 115 s, but that shows nothing: other processes left it one CPU. Two changes would meet 100 MB/s, and neither is built: let the workers use the CPUs of idle loops, as `ThreadPlacer` does for slow reads, and reuse the chunk's buffers.

The dump's rate halves with its size, from 68,000 rows/s at 2.8 million rows to 34,000 at 52 million. Roughly a quarter of that time was the validation of the foreign keys.

## With other features

One script ran on real nodes: a cluster of 0.3.0, upgraded one node at a time, then given GIN, ordered and partial indexes, a view, grants, a deferrable UNIQUE key, a domain, a generated column and a trigger.
It compared dumps around twelve undos, which included a tree delete, a deep thread, a block, an undo through the archive and one on a restored cluster, and at five restored times on one, two and four nodes. All were equal.
A taken UNIQUE value and a table that was rewritten meanwhile were skipped and reported, as documented.

## Changes from reading the code, not measured

- A base paused for five times its work while the node served clients, and the work included the write. So S3's latency would have counted six times. The write now overlaps the pause.
- The coordinator limits copies by each partition's first replica, which need not lead. More than eight at one node failed as a problem of the backup, and could displace the log's upload. They now wait, and use at most four of the eight slots.

## Open

- One restore of 2.8 million rows, on CPUs that two simulators shared, ended with an unreachable node. Its log was lost, and three repetitions under the same load passed. `kindb cluster start` now prints the log of a node that has exited. It did not recur in the later runs of `disaster`, on equally overloaded CPUs.
  The command printed the same message for a handler that had failed, and now names that case. `scripts/measure-backup` prints the nodes' logs after any failure.
