# What a request of the mix costs, and what does not lower it

## Method

Three nodes with three loops each share 12 virtual CPUs of an otherwise idle machine, with 256 partitions, 256 connections and an overloaded generator.
Variants are switched inside the running processes, in random order, for 0.3 to 0.5 s each and 10 to 20 rounds. A gain is the median of the rounds' ratios, with its standard error.
Answers were checked, but not the final tables.

## The closed loop absorbs every shorter wait

1,024 connections had served 36% more than 256, so I expected that requests wait for something, and that removing the wait would give much of that. It does not.
A request took 0.5 to 0.6 turns and 0.9 to 1.0 frames, and the loops were 92 to 98% busy. Whatever shortens a wait gives more turns and frames with less in each, at the same rate.

| Variant | Rate, against its reference | Turns; frames for each request |
|---|--:|---|
| Reference, on a quiet host: 78,400 requests/s at 143 µs | | 0.51; 0.87 |
| P: loops poll for 500 µs before they block, and the worker starts the next sync at once, without spacing | +3% ± 2 | 0.55; 0.88 |
| P, and single writes to clients are offloaded too | -1% ± 4 | 0.68; 1.03 |
| P, and idle loops send the writes of busy ones | +2% ± 3; +4% ± 2 without waking the I/O thread for them | 0.57; 0.93 |
| The same for frames to peers too | -4% ± 1 | 0.72; 1.12 |
| The same, with short time slices for the I/O thread and workers, and a low priority for RocksDB | -4% ± 2 | 0.73; 1.13 |
| One connection for each pair of nodes, against P with shared writes | -5% ± 2 | 0.96; 0.50 |
| Reference, on a host that withheld 8% of the CPU time: 63,400 at 171 µs | | 0.59; 1.01 |
| Polling for 50 µs; for 500 µs | +2% ± 3; 0% ± 4 | 0.62; 1.03 |
| P | +12% ± 6 | 0.56; 0.97 |
| P, without the I/O thread | -10% ± 5 | 0.59; 0.93 |
| Polling, no spacing, and hand-offs as soon as a frame is read | +6% ± 4 | 0.64; 1.01 |

Half the frames bought nothing, since hand-offs and turns replaced them. P shortens a write from 3.8 to 3.2 ms at saturation, for 2.7 times the syncs.

## Separate loops for gateways and partitions

If the loops' code overflowed the 1 MB cache, a loop that runs only partitions would run them faster. So all clients connected to one of three nodes with one loop each.
For equal work, that node had 431 samples in Raft, 794 in the memory tier and 296 in the lock tables. The two without clients had 503 and 430, 909 and 957, and 272 and 307. So the division was not built.

A dependent load takes 5 ns within 512 kB, 18 ns within 2 MB, and 170 ns from 4 MB on. The shared cache hardly helps on these hosts, so data that rests for a few milliseconds comes from memory.

## JVM options

Each was a cluster of its own, with one loop a node, on a busy machine. Such clusters differ by about 4%.

| Option | Rate |
|---|--:|
| No compact object headers | -4% ± 5 |
| The parallel collector | +5% ± 7; -11% ± 4 |
| `Promise`'s combinators always inlined | -3% ± 5 |
| No concurrent refinement, and regions of 8 MB | -2% ± 6 |

## A second path for short reads

A read by key, or a limited list of one parent's children, ran without a transaction's state, operators or a retry loop, and fell back to the general path after anything unusual.
It is the commit "Read by key and list children without a transaction's state", which "Remove the second path for short reads" undoes. Three nodes with one loop, their disks in memory, on a busy machine; the path was switched inside the processes.

| | General path | Short path | Gain |
|---|--:|--:|--:|
| Reads by key alone, µs of the loops and I/O threads | 33.7 | 31.5 | 7% |
| Lists of five rows alone | 53.7 | 45.7 | 15% |
| The mix, µs of all threads | 113 | 110 | 3% |
| The mix, requests/s | 33,700 | 34,000 | 1% ± 2 |

The plan had been to continue only if a read by key fell to 22 µs. I had read the gateway's 20% of the profile as the cost of its generality. Most of it is the protocol, routing and decoding, which any path needs.
The path also repeated the rules for privileges, table states, the minimum catalog version and the confirmation of errors, in 400 lines. So it was removed.

One part of that commit stays. A gateway merges the projected pages of a scan before it decodes them, so equal rows of different partitions are evaluated once. `GROUP BY` over 600,000 rows fell from
132, 135 and 136 ms to 97, 99 and 86. Counts (47 ms) and filters (60 ms) did not change. Half of their time is copying keys and values out of the memory tier's pages.

## The roofline, and the remaining gap

Twice PostgreSQL's 60,000 requests/s on 12 CPUs allows 100 µs a request with every CPU full, or 89 at the 10.7 CPUs that the nodes use. A request costs 145 to 155.
The shares are from 63,383 samples of three saturated nodes with one loop each, without the compiler, and are applied to 149 µs. The floors are estimates, except the client's socket, which was measured with a C server.

| Part | Share, % | µs | Floor, µs | Why it stays above the floor |
|---|--:|--:|--:|---|
| Writes to clients | 14 | 21 | 12 | Most of it wakes a client's thread on a halted virtual CPU |
| Writes to peers, polling, reads and wake-ups | 17 | 25 | 2 | 0.89 frames a request: 256 connections over nine loops leave a turn only two requests |
| Everything else: the log 7, RocksDB 2, and the gateway, partitions, Raft, the memory tier and codecs 60 | 69 | 103 | 23 | No method has 1%, and interface calls that miss their inline cache have 3%. No compaction fell into the profile |
| **Total** | 100 | 149 | 37 | |

| For 100 requests | Count |
|---|--:|
| Effects that are replicated, apart from outcomes that share an entry | 63: 41 prepares, 16 commits of one partition, 6 batches of steps |
| Outcomes | 41, of which 3 need an entry of their own |
| Calls for reads; rows that they read | 75; 124 |
| Confirmation rounds | 63 |
| Statements that are repeated | 0.2 |

I counted these to find a request that takes a slow path by mistake, which had just paid for [workspace deletes](tree-deletes.md#refused-deletes-had-switched-the-search-off). There is none, in either layout.
So the gap is the design's: a scattered insert changes three replicated partitions, a list reads each row in another partition, and every read needs a follower's word. PostgreSQL writes one log record and reads local memory.
Even a free gateway would leave 120 µs. Closing the gap needs fewer messages for each request, by storing a row with its parent and by one Raft group for each loop. Both change the format, and neither was built.

Statement statistics, with their histograms and index counters, are 0.6% of the profile. Parsing, binding and planning are 0.1%.

## Other tenants during a giant delete

Three nodes with one loop and 2 GB deleted 170,000 rows, under 9,000 reads, lists and updates a second from pgbench. The machine was busy.

| Variant | Delete, s | Others' p50, ms | p99, ms |
|---|---|---|---|
| Unchanged | 4.0; 3.9; 3.9; 3.9; 4.3 | 7.0 to 8.0 | 46; 53; 103; 75; 194 |
| Slices of 0.1 ms instead of 0.5 | 3.7; 3.4 | 7.3; 7.0 | 53; 51 |
| Bursts of a quarter the size | 3.5 | 6.5 | 61 |
| Both | 3.9 | 5.8 | 82 |
| RocksDB and the compiler at the lowest priority | 3.2; 3.9 | 7.4; 7.4 | 51; 69 |
| All of these, and short time slices for workers | 2.6; 2.8 | 6.5; 7.3 | 58; 61 |

I had expected the scheduler's slices to set the tail. The collector does: the three nodes paused 9 to 16 times in each delete, mostly for 15 to 45 ms, which is 5 to 9% of the time. Nearly every request needs two nodes.
A deleted row allocates 16 kB on its three replicas, of which 29% are the buffers of RocksDB's batches and 9% those of log entries. A pause copies about 25 MB of survivors.
A p99 of 15 ms needs pauses for less than 1% of the time, so a fifth of that garbage or a much larger heap, and a window that queues less. The latter lengthens the delete, which has no slack either.

| Also tried | Result |
|---|---|
| Each collector thread pinned to one loop's CPU, on one node with four CPUs | Median pause 9.7 ms against 9.9. The threads already run in parallel |
| The projects deleted before the workspace, which bounds the gain of avoiding SET NULL on rows that are deleted next | 1.7 to 2.0 s against 2.0 to 2.3 |

Trees of 500,000 rows under 5,000 requests/s, on four CPUs of a busy machine, took 9.7 to 13.5 s with a p99 of 133 to 750 ms; release 0.3.0, alternating, took 8.8 to 13.0 s with 148 to 348 ms. Other processes used those CPUs during the first runs.
With 86 connections instead of 256, or on an overloaded machine, the other tenants fell seconds behind. PostgreSQL took 7.9 to 9.4 s there.

## Client writes without a spare CPU

On four CPUs, three unplaced nodes served 0.85 times the reads by key of release 0.3.0. Switched inside the processes, offloading from two writes on gave 28,400 a second, from eight on 30,200, and never 31,600.
With spare CPUs the sender gains 10%, so it stays. It should be off where threads are not placed and the CPUs are full; that was not built.
