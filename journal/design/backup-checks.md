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

An uploader that ignores `LogUnavailable` survived for several minutes of seeds, presumably because the sum of offsets is a second guard. It is not in the list.

## The cost to the mix

| Method | CPU-µs a request, with and without | Why it failed |
|---|---|---|
| Three nodes and the generator on two CPUs, saturated, in alternating blocks of 20 s | 245, 188, 248, 174 and 224, 204, 174, 192 | The machine's load reached 178, and the blocks vary by more than the effect |
| Two one-node clusters at once, saturated, each backed up in turn | 66, 77, 97, 86, 79, 86 and 79, 71, 111, 133, 72, 82 | The two got unequal shares of the CPUs, so their batches differed |
| The same at a fixed rate, as `scripts/measure-backup overhead` now runs | None | It was interrupted after 200 s, before its report. Run it next, on idle CPUs |

A profile of one of those nodes, with a backup for part of its 45 s, had about 50 of 2,217 Java samples in the log and the backup, 14 of them in Zstandard. It omits RocksDB's flushes and compactions.

## Speed

`docs/performance.md` has the figures. At 2.8 million rows a restore was only five times as fast as one from a dump, and a profile gave 37% to the JVM's start and compilers, 17% to clearing new pages, and 8% to RocksDB.
The guess that the SST writer needed work was wrong: at 50 million rows the unchanged code loads 13 times the small dump's rows a second. Loading those rows with COPY took 42 minutes, partly beside a simulator, which is why only 400 seeds ran on the final code.

## Changes from reading the code, not measured

- A base paused for five times its work while the node served clients, and the work included the write. So S3's latency would have counted six times. The write now overlaps the pause.
- The coordinator limits copies by each partition's first replica, which need not lead. More than eight at one node failed as a problem of the backup, and could displace the log's upload. They now wait, and use at most four of the eight slots.

## Open

- One restore of 2.8 million rows, on CPUs that two simulators shared, ended with an unreachable node. Its log was lost, and three repetitions under the same load passed. `kindb cluster start` now prints the log of a node that has exited.
- A call to a destination that hangs cannot be interrupted, so a stopping node exits only at its 25 s limit.
