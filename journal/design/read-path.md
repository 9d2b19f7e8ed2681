# The read path

**Problem.** Reads are 69% of the mix. Beside PostgreSQL, a read by key ran at 0.3 times its rate, a list of children at
0.04 to 0.2, and `ORDER BY key LIMIT 20` at 0.004.

## Roofline

Counted from the code, for three nodes and a list of k children. A third of the calls stay on the gateway's node.

| Per statement | By key | List | First n by key, 256 partitions | Least possible |
|---|---|---|---|---|
| Client system calls | 2 | 2 | 2 | 2 |
| Calls to partitions, before | 1 | 1 + k | 512 | |
| The same, now | 1 | 1 + at most one per loop (9) | One per loop (9) | The same |
| Confirmation rounds, before | 1 | 1 + k | 512 | |
| The same, now | 1/3 | (1 + k)/3 | 85 | 0, with a lease, which needs a clock |
| Serial network round trips, before | 1 or 2 | 3 or 4 | 4 | |
| The same, now | 1 | 2 | 1 | 1; 2 for a list, since an entry is confirmed at its row (I1) |
| RocksDB operations, before | 1 get, unless cached | 1 seek, k gets | 256 new iterators | |
| The same, now | 0 for a row that was read or written lately | 1 seek per changed or new list | 1 per changed partition | |

A get costs 5 to 9 µs and a descending scan 16 to 24 ([storage](storage.md)); a cache hit costs two or three cache misses.
In the first profile of the mix, gets were 8.7% of the CPU, scans 4.4%, writes to clients 7.4%, codecs and routing about 8%,
and SQL execution 4 to 6%. No class allocated more than 5% of the bytes. So the reads' own mechanisms were worth about a fifth of the mix, not
the half that the goal needs; the statement table had more to gain.

## Changes

Statements a second with 32 clients on one node, prepared, on 1,000 and 1,000,000 rows. These are **single local runs** of 2 s
on 9 cores of a machine with a load average of 20 to 60, so only factors of about 1.5 and more mean anything. Each row includes the rows above it.

| Change | By key | Newest 20 children | Last 20 by key | `count(*)` of 1,000 rows, one client |
|---|---|---|---|---|
| Before | 31,900; 32,000 | 5,500; 920 | 450; 520 | 148 |
| Batches, confirmation by the gateway, ring cache with scans (measured together) | 52,200; 43,900 | 13,600; 10,100 | 1,900; 1,600 | |
| No round of clocks before a short scan; rows cached when written | | 15,000; 11,900 | 2,500; 2,600 | 695 |
| First keys merged at the nodes | | | 3,700 to 5,100; 6,200 | |

The profiles separate the first three. In the list on the large table, Raft messages fell from 5.2% of the CPU to 1.8%
(confirmation by the gateway), and growing the cache from 4.4% to nothing (the ring). The 920 above was such a stall: the
old cache zeroed a table four times as large on its loop, and started empty.

- **Batches** are a fast path with no retry logic. Whatever is unusual (a prepared writer, a redirect, an uncertain version)
  gets no answer and takes the old route. Waiting inside a batch would have let one locked row delay other statements.
- **Confirmation by the gateway.** Of three voters, the leader and the gateway's own replica are a majority. The gateway
  checks its replica's term again when the answer arrives. Checking only before the request would prove freshness, but not that a
  successor's clock is above the read. It gains nothing where gateways rarely hold the partition, as on 48 nodes.
- **Scans in the cache** are keyed by their bounds, and valid while they are newer than a marker that every write in their prefix
  removes. In the mix most lists are first reads of their parent, so RocksDB still had 5.5 of the scans' 6.0% of the CPU.
  [Cached ranges](storage.md#cached-ranges) have since replaced them.
- **Rows are cached when written**, on leaders only. With the ring alone, first reads of rows were still 5.9% of the mix; now they are 1.5%.
- **A short scan without the round of clocks** may restart, so statements with sequence or advisory lock calls keep the round.

Reading this code also showed a hole: `Uncertain` was answered without confirming leadership, although the reader keeps the clock that
it reports. A deposed leader's clock could so hide a successor's commit from the restarted read. No seed had found it; it is confirmed now.

Removing the leader's test of the gateway's term was not caught by the simulator in about five minutes of seeds, since it needs a
deposed leader that still gets requests from a node which follows its successor. `FailoverTest` and `ReadBatcherTest` cover that test directly.

## Beside PostgreSQL

Ratios of the statement table before and after. Other changes lie between the two commits, the runs were not alternated with each
other, and the second had a busy host, so only large differences count.

| Statement | 623a644 | ac23343 |
|---|---|---|
| Last 20 rows by key | 0.003 to 0.004 | 0.07 to 0.14 |
| Newest 20 children | 0.04 to 0.2 | 0.15 to 0.21 |
| Count of children | 0.04 to 0.18 | 0.14 to 0.18 |
| `count(*)`, small table | 0.03 to 0.04 | 0.12 to 0.19 |
| By key | 0.26 to 0.38 | 0.25 to 0.64 |
| Filter without an index, large table | 0.13 to 0.15 | 0.07 to 0.08 |

The last row got worse. Such a scan now makes one wasted round of 8,192 rows, which is 0.2% of it, so I suspect the host; that is not confirmed.
The gain of these changes on the mix was not measured by itself.

## A second pass

Three nodes with one loop each on three virtual CPUs of a loaded machine. Between runs the mix moved from 157 to 223 µs per request
with no change that explains it, so I compared variants inside one run. A temporary flag switched all nodes every 200 ms, and each
node summed its loop's CPU time and statements by variant. The cells are µs of loop time per statement in each third of that run.

| Variant | The mix, 513,507 rows, 64 partitions | Newest 20 children, 100,000 rows |
|---|---|---|
| All three changes | 124; 123; 123 | 95; 107; 110 |
| Without row reads | 122; 123; 125 | 113; 120; 144 |
| Without [writing to clients last](transport.md#the-order-of-a-turn) | 123; 128; 134 | 105; 111; 129 |
| Without reading all clients before processing any | 120; 120; 125 | |
| None of them | 136; 131; 140 | |

- **Row reads.** Each row of a list was a request with its own view, clock reading, lists and three promises. A stored row whose
  version is at most the timestamp, and that has no prepared write, is the answer whatever the clocks say. I had expected 4% of the
  mix and measured none, probably because its lists are short. It gains a sixth on a list of 20.
- **Small scans** are projected at the nodes, in one call per loop, instead of in 256 requests that each carried the table's columns.
- **Long scans** kept three CPUs half busy, because the gateway read its own partitions before the turn sent the other nodes' requests.
  A long local read now waits one turn; the CPUs are 79% busy.
- **Promises** test for their own classes before an interface call, and a row is encoded in an array. Interface dispatch stayed at
  2.4 to 2.6% of the mix, so the first is at most a small gain. Neither was timed alone.

Statements a second, before (b298187) and after (bb357ef, which has other changes too): medians of three alternating one-second runs,
prepared, with 48 clients over three nodes.

| Statement | 1,000 rows | 1,000,000 rows |
|---|---|---|
| By key | 99,700; 122,700 | 96,700; 124,200 |
| By 5 keys | 62,200; 91,300 | 51,400; 74,300 |
| Newest 20 children | 24,000; 37,400 | 18,700; 28,000 |
| Range of 20 keys | 34,300; 64,000 | 25,500; 41,400 |
| Last 20 rows by key | 5,660; 6,870 | 5,320; 7,270 |
| `count(*)`, one client | 1,180; 2,130 | 2.2; 3.7 |
| Filter without an index, one client | 965; 1,740 | 2.3; 3.3 |

The Java code of all reads and of every statement's session is now about a fifth of the mix, and no method of it exceeds 1.5%. Writing
to clients is 13%, of which 5.5% wakes the generator's CPU. So the read path cannot supply the 40% that the target of 75 µs needs.

| Tried or sized, and left | Result |
|---|---|
| Narrowing each partition's range once a merged scan has enough keys | Before and after: 2,708 and 2,344; 2,711 and 2,669; 4,247 and 5,833. The cost is visiting the partitions |
| Confirming local reads through the followers' table of terms, not Raft | Confirmations are about 1.5% of the mix |
| Writing to a client's socket without Netty's pipeline | That pipeline is 1.2% |
| RocksDB's C interface instead of JNI for scans | About 30% of a long scan, but it depends on a private struct's layout |

JVM options were compared by giving each node of one cluster different ones. The figure is the loop's samples in Java code, divided by
those in the kernel and RocksDB. Nodes with equal options had 1.52 to 1.68, so only the first row is a clear difference.

| Options | Figures |
|---|---|
| `FreqInlineSize=70`, `MaxInlineLevel=7` against the defaults, in two runs | 1.70 and 1.54; 1.88 and 1.62 |
| Limits of 200 and 12 in the second run, without compact headers | 1.63, with 40% of the defaults' compiler time. These limits were adopted |
| Compact headers; none; the parallel collector | 1.64; 1.56; 1.49 |
| Default allocation prefetch; `prefetchw` 512 bytes ahead | 1.70; 1.67 |
| Default; `TypeProfileLevel=222`; Netty's pooled allocator | 1.51; 1.48; 1.43, but Netty's own share rose |

## Considered, not built

| Option | Why not |
|---|---|
| Reads at the local follower | It needs the leader's commit index, which is the same one round trip as now, and a wait for the apply. Every node would cache all rows instead of a third |
| The gateway's loop reads another loop's replica directly | It would save the hand-offs and packets, which are 37% of a list. But locks and before-images would be shared between threads, which the simulator cannot test |
| `multiGet` | A list has about two rows per loop, and most now hit the cache |
| Reused buffers for scanned keys and values | `NewByteArray` is 8% of a large scan; RocksDB's `Next` is 34%, and the copies across JNI would stay |
| Plan caching for the simple protocol; LIMIT in the reverse index | Both existed |

`ORDER BY key LIMIT n` still visits every partition, because keys are hashed. Its cost is linear in the partition count.
