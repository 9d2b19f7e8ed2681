# Where the time goes on 48 machines (0.4.0)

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
