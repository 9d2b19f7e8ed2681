# Pacing background work by the clients' delay

## Problem

A cold delete of 500,000 rows whose ids lie among the other tenants' raised their p99 from 15 ms to 2 s. PostgreSQL's stayed at 4 ms.

A cascade's [window](background-window.md) follows the delay of its own requests, and always allows twice their base delay. On cold data that base is mostly the batch's own reads, tens of milliseconds. So the window lets the cascade fill every CPU.

## Results

`bench giant --interleaved --rate 1000` on one node with 24.8 million rows, 4 GB, and three loops on four virtual CPUs of a busy machine. The files were dropped from the page cache ten times a second.
The generator had one further CPU. The giant's rows had just been loaded, so some were in memory. A row with two figures has a first and a second delete of one process.

| Each row adds | Delete, s | Others' p50, ms | p99, ms | Server cores |
|---|---|---|---|---|
| 0.5.0, with 49.5 million rows and another script | 24.8 | | 2,026 for lists | 3.6 |
| [Direct reads](direct-table-reads.md), and a window for background loads with a target of 3 ms | 10.6 | 20 | 100 | 3.7 |
| `BackgroundPacer` | 21.3; 16.7 | 4.3; 4.6 | 80; 57 | 3.0; 2.6 |
| The partitions answer `kindb.cascades` in slices | 19.5; 13.0 | 5.3; 4.3 | 65; 57 | 3.1; 2.8 |

The last change is within the noise. The benchmark polls that view every 20 ms, and each answer passes over all tombstones twice, which was 7 to 15% of the CPU time.

**The goal of 50 ms is missed here, and the rest is the collector.** During the last delete it paused for 30 to 63 ms every 2 s, which is 2% of the time. I infer that it copies the 115,000 tombstones of tasks and users, which live for seconds.

## Choices

| Question | Choice | Why |
|---|---|---|
| Which delay? | That of a client's reads from the disk, from the loop back to the loop | It passes the workers, the CPUs, the disk and the loop. A storage node behind gateways has no statements. With data in memory there is no sample, so the tuned windows are unchanged |
| What is limited? | The cost of tasks for each second | The loop's share of the time says little: a cold batch does its work after its task has ended |
| How does a cascade keep its 60 s? | A least rate, and no limit from an age of 30 s | A loop that cannot do 10,000 steps a second loses nothing, and a faster one catches up |
| Which evaluations are background work? | Those that a background task opens | They used to be those with 32 misses. A saturated node's batch of clients' reads has as many, and a sparse level's batch has fewer |

Moves and base backups are not under this rule. Each already pauses in proportion to the duration of its own disk work, and a repair that yields to a saturated node leaves a partition with two copies for longer.
