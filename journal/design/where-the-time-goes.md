# Where the time goes on 48 machines

The first tables are of 0.4.0, the next of [the speed changes](#after-the-speed-changes), and [the last](#release-050) of 0.5.0.

A model measured commit 870eec85 on 48 four-core servers in three zones, with default settings and TLS: 208 million scattered rows in 4,096 partitions,
and 16 four-core generators with 480 connections each. It is **one cluster and one run of each phase**. The histograms overstate a percentile by up to 19%.
The network was tunnelled through the machines' own cores, whose speeds differed by up to two. No answer was wrong in 54 million requests.

## The mix at 2,000 deletes/s

It ran for three minutes, with 30 moves and one schema change a minute, while two nodes still received their replicas. A request's limit is its serial round
trips, with the client's, times the 2.3 ms of a bare round trip between idle machines. Under the load a bare one took 3.2 ms, with a p99 of 16.

| Request, in ms | Round trips | Limit | p50 | p90 | p99 |
|---|--:|--:|--:|--:|--:|
| All | about 3 | 7 | 21 | 42 | 84 |
| Read by key | 2 | 5 | 18 | 30 | 59 |
| List | 3 | 7 | 25 | 50 | 100 |
| Insert | 3 | 7 | 30 | 42 | 84 |
| Update, leaf delete | 3 | 7 | 21 | 35 | 71 |
| Task delete | 5 | 12 | 50 | 84 | 141 |
| Move of a task | 5 | 12 | 59 | 100 | 168 |
| Workspace delete | 6 | 14 | 84 | 200 | 566 |

| Mean cores of a server, of four | 25,000 requests/s | 50,000, the mix | 140,000 | Saturated, 213,000 |
|---|--:|--:|--:|--:|
| Computing and sending: event loops, with their socket calls | 0.83 | 0.96 | 1.30 | 1.51 |
| Computing: workers, RocksDB, the I/O thread, the collector and the compiler | 0.20 | 0.42 | 0.23 | 0.25 |
| Sending, outside the node: the tunnel, the kernel's packets, and the monitor | 1.18 | 1.25 | 1.30 | 1.20 |
| Withheld by the host | 0.10 | 0.18 | 0.24 | 0.25 |
| Idle, or waiting for the disk | 1.67 | 1.17 | 0.90 | 0.77 |
| Loops that are runnable and wait for a CPU | 0.53 | 0.79 | 0.87 | 0.79 |

The disks were busy for 17% of the time. No single machine made the tail: the median server's loops used 0.96 cores and the busiest one's 1.07, and thirteen
generators had a p99 of 84 ms and the worst 119.

## Long jobs

A giant delete's limit is about 0.2 s: 500,000 rows at the 45 µs of three local nodes, spread over 144 loops, and eight serial round trips.
A server counts as done when its loops fall below half a core.

| Job | Half done | 90% | Last | Why the last were last |
|---|--:|--:|--:|---|
| A delete of 500,000 rows, without traffic | 3 s | 4 s | 6.2 s | Their hosts withheld 0.6 to 1.1 cores |
| Another, in two waves | 4 s, then 9 s | 11 s | 11.7 s | They read 7 to 29 MB/s from the disk, and their workers waited for a CPU |
| Loading 200 million rows in 128 COPY streams, by generator | 312 s | 325 s | 330 s | Not examined |

The first delete cost the loops 130 core-seconds, or 260 µs a row, and they were only half busy at its peak. Under the mix, two such deletes took 8.3 and 5.1 s.

## What follows

The machines mostly wait, so the next work is on coordination and not on a single node's request path.

- A read by key spends 13 ms in its gateway for one round trip of 3.2 ms. The pinned loops wait for a CPU nearly as long as they run, while a core is idle.
- A request costs the loops 1,600 µs at 25,000 a second, 920 at 50,000 and 340 at saturation, against 135 µs in all threads of three local nodes. Turns, frames and relays
  cost more than requests do.
- Each wave of a cascade waits for its slowest node.
- After a power loss of all nodes, beside a backup and 96 connections of reads in several partitions, the cluster served 17,000 requests/s for 168 s and never
  caught up. 474 barriers delayed commits for up to 3.2 s each. Without those clients there were 22, and the backlog was gone after 150 s.

## The questions for 0.5.0

Written before the runs. Local nodes cannot answer them, since their packets are cheap, their hosts equal, and three of them share every partition.

1. With 40 million rows: do batched steps, the audit at one snapshot and larger undo batches gain on 48 machines what they gain in the simulator? Do commits
   keep their rate beside slow barriers, after a zone's return and a power loss?
2. With 200 million rows and the final code: what is the table above now, and what are the latency and the saturated rate beside 0.4.0 on the same machines?
3. With the code of the release, which has the fixes of the zone's stall: what is that table? Beside a working backup and a recorded history, how long do a zone's loss and
   return and a power loss delay requests, what do the slow ones wait for, and is every cascade confirmed in time? Fewer machines cannot show the barriers and cold leaders of 48.

## After the speed changes

Commit 4bb358ef, in the same setting and again **one cluster and one run**, with percentiles interpolated. The mix had a p99 of 248 ms, trees under it took 7.0, 6.2 and 3.2 s, an undo 49 s and the audit 207 s.
A zone's loss delayed a request by 15 s and its return by 36 s, which may include the next fault. After a power loss the offered rate was served after 60 to 70 s, without a working backup.
These hosts withheld 0.65 cores instead of 0.18, so no latency is comparable with the first table. [Side by side](../../docs/performance.md#beside-release-040), the mix is as fast as on 0.4.0, and a giant delete takes under half the time.

The mix's p50 was 35 ms. Its limit, counted as before from three bare round trips between idle machines, was 11 ms at 3.7 each. Three under the load took 16 ms.

| Mean cores of a server, of four | The mix | With a giant delete | With the audit | 20 to 50 s after a power loss |
|---|--:|--:|--:|--:|
| Computing and sending: event loops | 0.94 | 1.02 | 0.97 | 1.41 |
| Computing: workers, RocksDB, the I/O thread, the collector and the compiler | 0.43 | 0.37 | 0.46 | 1.05 |
| Sending, outside the node | 0.90 | 0.90 | 0.91 | 0.74 |
| Withheld by the host | 0.65 | 0.65 | 0.63 | 0.47 |
| Idle, or waiting for the disk | 1.10 | 1.07 | 1.04 | 0.35 |
| Loops that are runnable and wait for a CPU | 0.76 | 0.77 | 0.81 | 1.41 |
| Workers likewise | 0.82 | 1.09 | 0.97 | 3.05 |

The disks were busy for 19% of the time.

| A delete of 500,000 rows without traffic; the limit is 0.2 s | Half done | 90% | Last | Loops' µs a row | Why the last were last |
|---|--:|--:|--:|--:|---|
| The first of these processes | 6.7 s | 6.7 s | 6.7 s | Up to 300 | Cold code on all nodes, beside the load's compactions. The next delete began in its last second |
| The second | 2.7 s | 3.7 s | 5.4 s | 166 | The last read 31 MB/s, compacted, and had 3.7 workers waiting for a CPU |
| The third | 1.2 s | 1.7 s | 1.7 s | 80 | No tail |

A server counts as done after the last second in which its loops used 0.3 cores more than before, so these times are coarse.

### What stands in the way

| Missed figure | Obstacle | Measurement |
|---|---|---|
| A p50 within twice the limit, and a p99 of 50 ms | Withheld CPU time, and a read's third hop | Three bare round trips had a p99 of 73 ms. On hosts that withheld 0.03 cores the p50 was 10 ms at a limit of 7, and only lists exceeded a p99 of 50. [No variant](hop-latency.md) of pinning, loops, pacing or relays gained on starved hosts |
| 1.4 times the saturated rate | The same latency, with a fixed number of waiting clients | 0.9 cores stay idle at saturation, and less pacing only moves the wait to the wire. More than 15,360 connections were not tried |
| A tree in 2 s, and 90 µs a row | Cold code, and cold nodes | Warm trees took 1.2 to 1.7 s and 80 µs a row. The first two of a process took up to 6.7 s. Nothing prefetches rows |
| A tree in 3 s under the mix | It waits: for its pacing windows, and for serial rounds that each take the slowest node's time. Their shares were not separated | The loops used only 0.08 cores more than under the mix alone |
| The offered rate 60 s after a power loss | CPU time: the compiler, and workers that fill the memory tier | In successive windows of 10 s the cluster answered 0, 3, 21, 31, 30, 43, 47, 64, 80 and 94 thousand requests/s, with 0.35 cores idle. It read the disk for only 10 s |
| No request above 3 s in a zone's loss and return | **Not traced.** Two thirds of the machines take all load with cold leaders. After the return, the slowest are lists | 41 of the 128 global barriers above 500 ms that were logged from then on had expired, and the log's tail was cut |

Beside the history's readers, a second power loss gave 7, 6, 20, 25, 44, 41, 50, 55, 64, 69 and 95 thousand requests/s. So they no longer take two thirds of the throughput: 0.4.0 stayed at 17,000 for 168 s.
Of the 57 barriers above 500 ms, 56 had an arbiter, and 5 expired.

### What went wrong with the measurement

- **The S3 server was full after 20 GB**, because its second volume server had not joined. So the first base failed after 188 s, and no fault ran beside a working backup at this size. With 44 million rows and an earlier build, one did.
- **The history missed the zone's loss and the first power loss.** Its setup has about 45 schema changes, which took 2 to 9 s each under the mix, and the power loss then left it on a dead connection. I repeated only the power loss. Start it before the mix.
- The phases ran as separate commands with the same monitor and summary, since a power loss also kills `scripts/measure-cluster`. That script's new phases have run only on loopback addresses.
- The clusters had hosts that withheld 0.03 to 0.7 cores. That range moves the p50 by a factor of three, which is more than any change did.

## Release 0.5.0

Commit 764a5787, in the same setting: **one cluster and one run**, with the faults twice. Later commits change triggers, name binding, one case of backfills, the save of the metadata image and the reason for one refusal, but no path of the mix.
[Performance](../../docs/performance.md#48-machines) has the latencies, tools and faults. The hosts again withheld 0.65 cores.

The mix's p50 was 31 ms. Its limit was 7 ms, from three bare round trips of 2.2 ms between idle machines. Three in series took 15 ms under the load.

| Mean cores of a server, of four | The mix | With a giant delete | With the audit | 20 to 50 s after the second power loss | 50 to 80 s |
|---|--:|--:|--:|--:|--:|
| Computing and sending: event loops | 0.94 | 1.05 | 0.98 | 1.47 | 1.40 |
| Computing: workers, RocksDB, the I/O thread, the collector and the compiler | 0.34 | 0.35 | 0.45 | 1.12 | 0.87 |
| Sending, outside the node | 0.90 | 0.87 | 0.85 | 0.72 | 0.90 |
| Withheld by the host | 0.65 | 0.66 | 0.66 | 0.40 | 0.44 |
| Idle, or waiting for the disk | 1.16 | 1.07 | 1.05 | 0.29 | 0.37 |
| Loops that are runnable and wait for a CPU | 0.71 | 0.75 | 0.77 | 1.21 | 1.15 |
| Workers likewise | 0.66 | 1.06 | 0.86 | 3.29 | 2.82 |

The disks were busy for 20% of the time. The generators finished their load after 289 s (half), 298 s (90%) and 301 s.

| A delete of 500,000 rows without traffic; the limit is 0.2 s | Half done | 90% | Last | Loops' µs a row | The last server |
|---|--:|--:|--:|--:|---|
| The first of these processes | 2.9 s | 3.2 s | 3.2 s | 202 | Its compiler used 0.63 cores |
| The second | 1.9 s | 2.8 s | 2.8 s | 118 | Its compiler used 0.26 |
| The third | 1.4 s | 1.4 s | 1.4 s | 92 | No tail |

Under the mix, the delete of 5.4 s ended on a server that read 17 MB/s, with 3.9 workers waiting for a CPU. In the two others, 90% of the servers were done after 1.5 s.

### What still stands in the way

The obstacles of the latency, the saturated rate and the trees are [the same as before](#what-stands-in-the-way). Three bare round trips had a p99 of 70 ms. At saturation about 1.1 cores of a server stayed idle, and 0.4.0 did not run on this cluster.

| Missed figure | Obstacle | Measurement |
|---|---|---|
| The offered rate 60 s after a power loss | CPU time, for the compiler and for the workers that fill the memory tier. The disks were hardly read | In windows of 10 s: 0, 7, 22, 27, 29, 44, 47, 48, 57, 61 and 73 thousand requests/s, with 0.3 cores idle. The first time, beside a base: 0, 6, 12, 21, 28, 34, 38, 35, 47, 57 and 49. These are estimated from each request's start and latency bucket |
| No request above 3 s in a zone's loss | The 32 remaining nodes are overloaded, and some of the new leaders read slowly | In the first 10 s, the logged slow statements spent 4,343 s in their reads, 934 in commits, 736 in partial barriers and 577 in global ones. Three nodes had read delays of 145 to 898 ms, while no loop's delay exceeded 37 ms |
| The same in its return | Lists that restart, and then take barriers. They are as slow without a fault | In its first 10 s, 956 slow statements had 1,657 read restarts. After 10 s, at most 72 requests in 10 s exceeded 3 s, and the slowest was always a list |

The first history had three wide cascades that no read confirmed within 60 s; the slowest took 111 s. In the three families that I traced, the delete ran in the last 6 s before the power loss, and most reads of the next 90 s timed out or got 40001. No late read found an orphan.
The second history passed, but partly by chance: one family's reads failed for 70 s too, and its delete had not been acknowledged.

### What went wrong with this measurement

- **The S3 server was full again**, after 12 GB, although all three volume servers had joined. They had the same port numbers, and the master created every volume on its own machine. With other ports it worked. A rehearsal on one machine had not shown that.
  I had already scheduled the first faults when I saw it, so I repeated them. The first set is reported too.
- The power loss now takes longer to recover from than at 4bb358ef. That run had no working backup and other hosts, so I cannot say whether the code is slower.
