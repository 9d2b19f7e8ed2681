# Where the traffic mix spends its CPU

Single runs on 12 vCPUs of a heavily loaded machine, three nodes with four loops, 1,000,000 rows, profiled with
async-profiler. Absolute figures moved by 20% between identical runs, so shares of the profile are the better guide.
PostgreSQL used 302 µs per request under the same conditions. Quiet figures are in `docs/performance.md`.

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

## What is left

No single item is above 10%, so the next factor of two needs fewer steps per request, not faster ones:

1. Fetch a list's rows with one call per node, not per partition, and confirm leadership more cheaply: done in [the read path](read-path.md).
2. Commit an insert as "register at the parents, then commit at the row": three log entries instead of six. A step that
   finds no row would have to fence the pending insert, which needs the transaction id in the entry.
3. Avoid the hand-off between loops that three calls in four make, at about 30 µs a wake-up on this machine.
