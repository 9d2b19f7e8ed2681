# Reading table files without RocksDB

## Problem

With 25 million rows on three nodes of 2 GB, all files in the page cache, KinDB served two thirds of PostgreSQL's rate. A request makes about 1.5 reads that miss the memory tier.
Each went to a worker and back, because RocksDB cannot say whether the page cache holds a block: a cache-only read fails for any block outside its own cache, and any other read may stop the loop.

Unless stated, figures are from one node without replication: 24.8 million rows in 4.6 GB and eight sorted runs, `--memory 4G`, three loops on four virtual CPUs of a busy machine.
*Cold* drops the files from the page cache ten times a second. Times on that machine drift by a factor of 1.5 between runs, so shares say more.

## Where the time went

| Share of the saturated mix's CPU time, % | Page cache: before | After | Cold: before | After |
|---|--:|--:|--:|--:|
| Reads in RocksDB | 26 | 7 | 31 | 4 |
| Direct reads, with the kernel's share | | 11 | | 22 |
| Workers apart from their reads, and the loops' calls to wake them | 15 | 6 | 22 | 12 |
| Compactions | 12 | 9 | 9 | Not in the sample |
| Requests/s | 14,800 | 19,100 | 5,600 | 20,400, at a quieter time |
| µs for each request | 254 | 183 | 538 | 174, without compactions |

The workers' row includes the log's syncs, about 4%. `pread` itself was under 1% before.

## Candidates

CPU µs for one read of a random key of that store, from the page cache, three rounds of 100,000. A list is the newest 20 entries of a parent, six on average.

| Reader | Row | Absent key | List | Can it read on the loop? |
|---|---|---|---|---|
| RocksDB as configured, with a block cache of 298 MB | 24 to 30 | 13 to 14 | 37 to 46 | No |
| Its MultiGet of 16 | 22 to 25 | | | No |
| With memory-mapped files | 20 to 24 | 15 to 18 | 26 to 27 | No: a page fault waits |
| Rewritten with whole filters and indexes, all pinned, no compression and no block cache | 27 to 48 for a get, 7 to 8 in a MultiGet; the page cache may have been filling | 5 | 21 to 54 | No |
| That, memory-mapped | 10 to 12 | 3 to 4 | 12 to 15 | No |
| **A reader in Java, on the unchanged files** | 8 to 9 | 3 | 11 to 12 | Yes |

RocksDB at its best comes close in CPU time, but only with all filters in memory, which [collapses](disk-reads.md) when they exceed it, with a rewrite of every store, and still behind a hand-off.

| Not built | Why not |
|---|---|
| RocksDB on the loop while recent reads were fast | With half of the files cached, either the loop waits for the disk or every read takes the hand-off. A stalled disk would stop heartbeats |
| One large block cache in place of the tier | A block holds one hot row and 30 cold ones. Everything beyond it would still go to a worker |
| LMDB or another mapped B+ tree | Its page faults block the loop too, each follower's write would need a random read, and every store and snapshot would need a conversion |
| An engine of our own | It would also have to write, compact and recover. The reader has no state that a crash can damage |
| A shim in C under RocksDB's `pread` | The JNI library has no hook for its file system |

## The design

The format of the files was already pinned. The reader takes its hash, checksum and decompression from RocksDB's library, and is a shortcut with a precondition. Whatever it is unsure of, RocksDB answers, so it has no error handling of its own.

The hard part is the memtable. RocksDB's API cannot tell "deleted there" from "not there", so the two cannot be merged. Instead, Bloom filters remember the keys and prefixes of unflushed writes.
A write is recorded after RocksDB has applied it, which needs no lock against the start of a generation.

Range deletions are not evaluated. My first rule declined any read that one overlaps. But each installed snapshot is preceded by one that covers its whole partition, and may outlive many compactions. So only a pair that is *older* than the deletion is declined.

Indexes and filters are on the heap, because workers share them and the collector then settles when one may be freed. The heap grew from 40% to 45% for that. They take 45 MB for 8.2 million rows.
The block cache lost: it fell from 298 to 60 MB on a node of 2 GB, and the tier rose from 223 to 408 MB.

## Cold reads

A read with `RWF_NOWAIT` that fails has already started the disk. Five alternating rounds of 2 s in one process, 384 connections; medians, and CPU time without compactions:

| Variant | Requests/s | µs | Loads on workers, for each request |
|---|--:|--:|--:|
| Batches sized to take 0.4 ms, as before. They collapse to one load | 18,200 | 193 | 1.18 |
| **Batches of 32. The worker starts all reads, and then waits for each** | 20,400 | 174 | 1.18 |
| That, and the loop always tries first | 19,100 | 176 | 0.97 |
| The loop starts all reads, and tries again in its next turn | 19,700 | 172 | 0.08 |
| In its next three turns | 19,200 | 171 | 0.05 |

I had expected the last two to win, since they need almost no hand-off. But submitting a read costs 20 µs in this kernel, and the loops are the busier threads. io_uring could share the 5 µs of notifying the device, and was not tried.

## Wrong guesses

- I took the filters' probe count for a constant. RocksDB derives it from each filter's rounded size. The reader declined those filters, and only a test that counts its fallbacks noticed.
- The preloader filled three quarters of the tier with cold rows, after which a row needs two reads to enter. It now runs only if the partitions' files are smaller than the tier.
- The larger heap left the 400 MB nodes of the warm-up a negative size for their storage, so restarted nodes did not warm up. I had run only the storage's tests.
- RocksDB's Java listener [kept a halting node from exiting](../bugs/halting-node-never-exited.md).

## Three copies, and the limit

`scripts/compare-with-postgres --dense` on 12 quiet CPUs; [the manual](../../docs/performance.md#data-beyond-memory) has the rates. The shares are from 6 s of one node's profile. A request made about 1.5 misses of the tier and 2.5 hits.

| Share of the CPU time, % | Page cache, 162 µs | Cold, 220 µs |
|---|--:|--:|
| The tier: lookups, inserts and evictions | 7 | 6 |
| Direct reads, with the kernel's share | 7 | 15 |
| RocksDB's reads of recently written prefixes | 3 | 3 |
| Waking and parking workers | 1 | 9 |
| Flushes and compactions | 1 | 3 |
| All else: sockets, SQL, transactions, the log | 81 | 64 |
| Requests/s | 70,000 | 52,000 |
| The limit | 89,000 | 78,000 |

The limit is 12 CPUs divided by the 129 µs of a request on data in memory, plus 3.4 µs of `preadv2` for each miss, and when cold 25 µs for each of 0.8 reads from the disk.
Twice PostgreSQL's rate from the page cache is 104,000, above that limit. So storage cannot reach the goal: the request itself has to get cheaper.

Compactions come in bursts, and the sample had almost none. On one node they took 6 to 12%, and some of them run during the peer's block. A second run, with three blocks and their CPU time, exceeded its time limit and left no result.

| Next | At most |
|---|---|
| Keep a partition's unflushed index entries in a form that a scan can merge | 3%, and the block cache |
| Fewer sorted runs: the filters take 3 of a read's 8 µs | 2% |
| Prefix compression and fuller pages in the tier | Half as many rows again, which this skew turns into an estimated 15% fewer misses |
| A file system without `RWF_NOWAIT` | Not measured. Every read then goes to a worker, which reads its batch serially |
