# What workers do after a restart of all nodes

**Problem.** After a power loss of 48 machines with 200 million rows, the mix's backlog took 150 s to drain. Five workers of each node waited for a CPU, while the loops used 1.17 of four cores.

## Cause

Three local nodes with one loop and 3 GB each, and the generator, shared four CPUs. They held 6.3 million rows, and their table files were dropped from the page cache. That gave the same picture: 46 workers ran for 0.3 to 0.4 cores, and waited for 2.

The workers read what the memory tier lacks. I had suspected recovery scans and the disk. In one node's profile, 15 s after the start of the traffic:

| Share of the workers' samples | % |
|---|--:|
| RocksDB and libc | 38 |
| Java | 18 |
| Sleeping and waking | 13 |
| `pread` | 12 |

So a miss is costly even from the page cache, and only a full tier ends the misses. The preloader scanned one slice of 512 pairs at a time. Each slice waits for a worker, for a dozen reads of the disk in series, and twice for the loop.
A loop of the large cluster has about 10,000 slices. At 15 ms each that is the 150 s, though I did not measure a slice there. The compiler took another 0.3 to 0.4 cores for the first 20 s.

## Changes

The same nodes at 4,000 requests/s, in three alternating rounds. Other tests shared the CPUs in the first round. The machine's load differed between the others.

| Variant | Last second with a p50 above 100 ms | Workers' reads of files in seconds 30 to 40, per second |
|---|---|---|
| Before | 30; 31; 22 | 1,270; 2,077; 1,980 |
| Eight partitions are preloaded at once | 45; 22; 32 | 2,132; 515; 2,636 |
| And the table files are read sequentially at the start | 35; 16; 16 | 1,163; 321; 310 |

**The concurrent preload alone shows no gain here.** These nodes have no idle CPU, whereas the large cluster's loops had.
The prefetch reads up to two fifths of the node's memory at every start, which competes with the log for the disk. That cost was not measured on a slow disk.

## The prefetch and the workers' placement, each by itself

Three nodes with four quiet CPUs, three loops and 4 GB each held 10 million rows. Each run copied their stores, dropped them from the page cache and started the nodes without a warm-up.
The mix then offered 20,000 requests/s for three periods of 8 s, and 70,000 for a fourth. A temporary switch turned off either the prefetch or the [rule](hop-latency.md) that lets workers use all CPUs while they wait in the run queue. No answer was wrong.

| Position in its pair of runs | Variant | First period, thousand requests/s | Second period, p99 in ms | Fourth period, thousand requests/s |
|---|---|---|---|---|
| First | With both | 6.5; 5.8; 7.6 | 251; 191; 55 | 33; 29; 39 |
| First | Without the prefetch | 4.5; 5.8; 6.7 | 1,081; 373; 215 | 35; 37; 40 |
| Second | With both | 8.0; 9.3; 9.0 | 34; 18; 25 | 41; 38; 44 |
| Second | Without the rule | 8.3; 10.7; 10.0 | 160; 20; 17 | 37; 41; 50 |

I first compared the two runs of each pair, and concluded that the rule costs a third of the first period's rate. But the same build is that much faster as a pair's second run, so only equal positions can be compared.
**The prefetch shortens the tail of the second period by a factor of two to four. The rule shows no gain here**, and may cost a tenth in the first period.
It stays, because these loops were busy, whereas those of the 48 machines left most of their CPUs idle while five workers waited. Its gain there is not measured by itself.

## On 48 machines

With both changes and 44 million rows, beside the history and a backup, the median was normal 55 s after the power loss and the p99 after 95 s. That is one run, at a fifth of the earlier size, so it does not measure the gain.
45 nodes accepted SQL within 8 s. The other three needed 5 to 15 s to open their stores, found their peers serving, and so [warmed up](restart-under-load.md) for 20 s first.

The loss of a zone delayed the median request by about 1 s for 5 s, and by 0.6 s for another 5 s. The slowest requests, of 36 s, were lists and moves during [the expiring barriers of that build](barrier-arbiters.md#the-first-version-failed-on-48-machines).

## Not built

- A worker could hand a slice's pairs to the loop, which now reads them a second time.
- The size of a worker's batch follows its wall time. So it shrinks to one load when workers wait for a CPU, just when fewer wake-ups would help.
