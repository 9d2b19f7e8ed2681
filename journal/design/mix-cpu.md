# Where the traffic mix spends its CPU

Single runs on 12 vCPUs of a heavily loaded machine, three nodes with four loops, 1,000,000 rows, profiled with
async-profiler. Absolute figures moved by 20% between identical runs, so shares of the profile are the better guide.
PostgreSQL used 302 µs per request under the same conditions. Quiet figures are in `journal/design/postgres-comparison.md`.

## The first profile: 487 µs per request

| Share | Where |
|--:|---|
| 27% | System calls: 7.5% writes to clients, 7% writes to peers, 6% polling and reads, 5% the log |
| 23% | RocksDB: 11% gets, 7% memtable inserts, 5% scans |
| 6.5% | Message codecs |
| 6.5% | Raft and its host, for writes and read confirmations |
| The rest | No class above 2% |

The profile had the signature of cache and TLB misses: trivial methods such as a map lookup were prominent, and 98% of
the Java samples were in fully compiled code (I had suspected the JIT). A request allocates about 21 kB. By my estimate it
makes four partition calls, half of them to fetch the rows of a child list, one partition each.

## Changes

| Change | Gain |
|---|---|
| Huge pages for the heap and for malloc, and 1,024 connections instead of 256 (measured together) | 487 to 277 µs; 19,000 to 33,000 requests/s |
| An off-heap cache of values in each storage session | Gets fell from 11.2% of the profile to 5.1%, plus 0.8% for the cache. The total was lost in the noise (326 and 284 µs) |

The cache is outside the heap because its entries live long enough to be promoted and then die, which is the worst
case for the collector. It needs no lock, since a partition's keys belong to one loop.

Later changes are in [the read path](read-path.md), [the write path](write-path.md), [storage](storage.md),
[the transport](transport.md) and [the log](wal-group-commit.md).

## The roofline

System calls and packets were counted with `perf stat` and `/proc/net/snmp` in a network namespace, on a saturated cluster of three
nodes with three loops (commit 13f0d6f, 34,000 requests/s on a loaded machine). The floors and the other counts are derived from
the mix, and the costs are profile shares applied to 140 µs.

| For each request, all nodes | Floor | Now | Cost now, µs |
|---|--:|--:|--:|
| Sends and receives to the client | 1 + 1 | 1 + 1 | 18, of which 8 wake the client's thread |
| Sends and receives between nodes | Near 0, when batched | 0.44 + 0.30 | 5 |
| Polls, wake-ups and other system calls | Near 0 | 0.66 | 5 |
| Syncs of the log | Near 0 | 0.066 | 6 |
| All system calls; TCP segments, with the client's | 2; 2 | 3.5; 2.9 | 34 in all |
| Log entries, each on three replicas | 0.31 | About 0.6 | 7 for Raft and the log |
| RocksDB writes, each on three replicas | About 0.7 | The same | 8, with flushes |
| RocksDB reads that miss our own cache | 0 if all data is hot | Not counted | 12 |
| SQL, routing, locks, versions and codecs | | | About 70 |
| The compiler and the collector | | | About 9 |

The target of 75 µs leaves 57 after the client's socket, which PostgreSQL pays too. No item of the 70 µs exceeds 2% of the
profile. A C program that chased pointers on the loaded machine took 160 to 240 ns for each load, so they are on the order of 350
cache misses. My first estimate had counted instructions, and I had not expected the kernel to cost 45% of the target.

## Settings that made no difference

Single runs on a quiet machine: three nodes with `--loops 4 --memory 8G` on 12 virtual CPUs, 923,686 rows, 1,024 connections, and more
load offered than served, for 7 s after 18 s. Differences of 5% are within the noise.

| Commit | Setting | Requests/s | CPU, µs |
|---|---|--:|--:|
| dc53213 | G1, the default | 67,900 | 168 |
| | The parallel collector, with a young generation of 1 GB | 70,200 | 160 |
| | Three loops | 65,200 | 147 |
| f2ff153 | G1 | 70,500 | 159 |
| | ZGC | 73,300 | 155 |
| | A young generation of 48 MB, to stay in the cache | 69,100 | 161 |
| | Less inlining and no loop optimizations, for smaller code | 67,000 | 164 |
| | Each loop pinned to one CPU | 61,600 | 178 |
| | 48 partitions instead of 256 | 77,200 | 142 |

I had expected G1's barriers and thread migration to matter. Pinning made it worse, probably because a loop could no longer avoid a
compiler thread. G1 stays: ZGC has no compressed pointers, which the memory budgets assume.

## Why p99 rises before saturation

At 40,000 requests/s on dc53213, reads had a p99 of 14 ms, which is about one young collection: each node paused for 5 to 15 ms every
one or two seconds, and every request needs several nodes. Workspace deletes had a p99 of 50 to 100 ms, and decided the sustained rate;
after the changes to the cascade it was 27 ms. The compiler used 16 to 18 s of CPU on each node in the first minute, so a trial in that
time starts with a backlog. A comparison of p99 under G1 and ZGC near saturation was spoiled by other load on the host, and is still open.

## The sustained rate is half of the saturated one

I had expected the search on 5f3492f to find 50,000 to 65,000 requests/s. It found 25,000 to 38,000. Passing was not monotonic: one
search failed at 25,896 with a worst p99 of 101 ms, and another passed at 37,872 with 28 ms. A first search on the loaded machine gave
16,740 beside PostgreSQL's 33,144; I stopped that series after one pair, and moved it to the idle machine.

In the loaded machine's failing trials, `delete_workspace` was usually the slowest type, often at 104 to 119 ms. That is
`cascade_wait` plus a little, so the delete's cascade had not finished. My guess, not tested: a workspace of more than about 1,000
rows exceeds `StepPacer.MAX_UNPACED_COST`, is paced, and makes its client wait the whole 100 ms. Workspace sizes give that a chance of
one in 200, which a p99 tolerates, but not the maximum of the 50 deletes in a trial of 10 s. Trials of 60 s would tell. In the tenant
layout one cascade took 5.7 s at only 13,333 requests/s, which also points at the pacing. The first guess proved wrong: see
[tail latency](tail-latency.md).

## What is left

1. Fewer cache misses in the 70 µs of Java code: flat per-partition objects, and fewer promise steps for each statement.
2. Commit an insert as "register at the parents, then commit at the row". A step that finds no row would have to fence the
   pending insert, which needs the transaction id in the entry.
3. A start from a JVM training profile, which would shorten the warm-up.
