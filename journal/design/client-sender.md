# Moving socket writes and memtable inserts off the event loops

## The problem

At saturation the loops are full, while the spare CPUs are mostly idle. A profile of the mix, on three nodes with one loop each, at 116 µs and 19 kB for each request:

| Share, % | Work |
|--:|---|
| 14 | Writes to clients, half of which is waking the client |
| 15 | Worker threads, mostly the log's syncs |
| 8.5 | Polls, reads, and writes to peers |
| 6.5 | Searches and changes of the memory tier |
| 3 | `Promise` |
| 1.3 | Inserts into the memtable |

No other class of KinDB on a loop reaches 2%.

## What was built

- `SocketSender` passes a turn's client writes to the I/O thread, if there are at least two and that thread is less than two batches behind. Otherwise the loop writes them.
  The handler follows TLS in the pipeline. A loop finishes all such writes before it closes any descriptor, because the next socket may get that number.
- `BatchWriter` sorts and inserts full batches on a worker. A read, a snapshot or a checkpoint that needs a queued batch writes it on the loop.
- Shorter chains of dependent loads: `RecordHints` in the tier, a list of portals, one callback field in a promise, reused output buffers, and a quorum that is counted without boxed ids.
- Loops are placed from three CPUs on. This follows an earlier prototype (+20%), and was not measured again.

## Measurements

Two or three clusters of three nodes, each with three loops, shared 12 virtual CPUs, with a million scattered rows and 256 connections. Their overloaded generators alternated every 0.5 s.
Each had 16 s of warm-up, and three blocks of 3 s. **Each row is one process, so gains near 5% are uncertain.** The reference itself ranged from 64 to 81 thousand between runs.
Answers were checked, but not the final tables. PostgreSQL did not run.

| Variant | Thousand requests/s | Its reference | Gain of the mean | CPU, µs; reference |
|---|---|---|--:|---|
| All changes, against f30c2c4f | 63; 66; 71 | 57; 58; 62 | +13% | 168; 172 |
| All but the sender, against f30c2c4f | 56; 60; 65 | 57; 58; 62 | +2% | 166; 172 |
| The sender alone | 63; 66; 71 | 56; 60; 65 | +10% | 168; 166 |
| **Not adopted, against all changes:** | | | | |
| A loop polls for 100 µs before it blocks | 60; 70; 73 | 66; 57; 68 | +6% | 169; 171 |
| Single writes are offloaded, up to six batches | 64; 68; 68 | 66; 57; 68 | +4% | 165; 171 |
| `-XX:G1HeapRegionSize=32m` | 74; 73; 74 | 76; 67; 65 | +6% | 149; 156 |
| The parallel collector | 78; 74; 75 | 76; 67; 65 | +9% | 146; 156 |
| 1,024 connections | 93; 79; 90 | 71; 56; 66 | +36% | 131; 164 |
| Four loops, no spare CPU and no sender | 63; 57; 59 | 71; 56; 66 | -7% | 188; 164 |
| Two loops, with single writes offloaded | 58; 61; 65 | 71; 70; 77 | -16% | 140; 153 |
| Client messages are processed after all of a turn's reads | 75; 89; 77 | 73; 89; 81 | 0% | 138; 137 |

On a busy machine with one loop for each node, non-temporal allocation prefetches gave 1.01, 0.98 and 0.93 times the rate, and default inlining 1.02, 1.02 and 0.96.

`BatchWriter` and the shorter chains were not timed separately, and their joint gain is within the noise. I had expected about 5%.
During the load and delete of a 500,000-row tree, the worker's inserts were 7.6% of all samples.

## The remaining gap

Twice PostgreSQL's earlier 65,000 requests/s allows 92 µs for each request with all 12 CPUs full. A request takes 137 to 171 µs, and about 11 CPUs are now in use.
So more offloading cannot close the gap. The result with 1,024 connections suggests that much of the cost belongs to a turn, and not to a request.

Next, in order:

1. Repeat the polling, the region size and the sender's limits. Regions of 32 MB need a large heap. The parallel collector's full collections may exceed the failure timeout.
2. Larger batches for each turn. Separate loops for gateways and partitions would give them, but a fixed division would slow other workloads. It was not tried.
3. Rows from a page to the client without objects between. It was not built.
