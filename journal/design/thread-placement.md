# Thread placement and the young generation

## The problem

A review of the one-machine mix charged most of the slowest 1% of requests to event loops that waited in the run queue, while other CPUs were idle, and most of the rest to
collections of a young generation that G1 had shrunk to meet its pause goal.

All runs here have three nodes with three loops each on 12 virtual CPUs, 923,686 rows and 256 connections, on a virtual machine whose host has other tenants.

## Which placement

Threads were moved with `taskset` inside one run, in random order, for 5 to 7 s each. Six runs, three each of two builds.

| Placement | Saturated, thousand requests/s | p50 at 55,000/s, ms | p99 at 55,000/s, ms |
|---|---|---|---|
| None | 61, 67, 80, 74, 83, 80 | 2.9, 1.6, 1.8, 1.6, 1.7 | 330, 25, 8.9, 7.5, 8.4 |
| Each loop on its own CPU, all other threads on the three spare ones | 71, 72, 74, 77, 87, 84 | 2.2, 1.4, 19, 1.2, 1.5 | 63, 6.9, 954, 5.7, 8.8 |
| Each loop on its own CPU, other threads anywhere | 77, 74, 82, 73, 79, 82 | 3.3, 635, 1.7, 1.4, 1.6 | 277, 930, 29, 19, 29 |

The latencies omit the second run, whose backlog from the warm-up outlasted all three phases. I had expected pinning the loops to be the gain and the rest a detail. It is the
other way round: a pinned loop cannot escape a compaction or a compilation that lands on its CPU, so the third row has the worst tail. The second row saturates about 5% higher than the first.

## What was built

The second row, except that the collector may use the loops' CPUs, which are idle during a pause. A thread inherits the CPUs of its creator, and the JVM and RocksDB create threads from
whichever thread needs them. So the node lists its threads every two seconds, instead of placing each where it is created.

Pinning is harmful when several processes choose the same CPUs. It is therefore the default only if the loops are sized to fill the available CPUs, and there is no quota.
The young generation has at least 35% of the heap.

Both changes together, against their parent commit; three alternating runs, with trials of 7 s:

| | Before | After |
|---|---|---|
| Time for which the host withheld a CPU, s | 79; 56; 1 | 7; 2; 77 |
| p50 of three trials at 55,000/s, ms | 5.3, 3.7, 4.1; 2.3, 25, 6.3; 1.8, 5.5, 8.8 | 2.3, 1.8, 1.7; 1.8, 1.7, 1.7; 1.6, 2.0, 258 |
| Their p99, ms | 92, 127, 67; 32, 428, 217; 11, 983, 528 | 165, 23, 27; 8.8, 9.7, 9.2; 9.9, 379, 619 |
| Saturated, thousand requests/s | 60; 62; 73 | 75; 78; 60 |
| Load, thousand rows/s | 150; 185; 211 | 168; 159; 197 |
| Served in the first 7 s at 40,000/s, thousand requests/s | 25; 27; 30 | 27; 27; 27 |

**The host's interference is as large as the effect**, and fell on two runs of the old build but on one of the new. The three quiet runs favor the change: 75 and 78 against 73 thousand
at saturation, and a much steadier tail. The young generation's share of that was not measured alone. The load may be 5 to 15% slower, since flushes have three CPUs.

## On a quiet host

Two warm clusters of one build alternated, with a million rows. With placement they saturated at 76,000 and 81,000 requests/s, and without at 71,000 and 67,000. At 55,000 requests/s the median
was 2.0 and 1.6 ms against 2.1 and 2.1, and p99 15 and 37 ms against 24 and 42. But confining the compiler had made the [warm-up](warm-up.md) longer, so it now leaves the spare CPUs while it has a backlog.
