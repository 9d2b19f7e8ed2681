# COPY with foreign keys

The goal is twice the rate of three-copy PostgreSQL. **It is missed: 0.9 times on four CPUs, up from 0.7.**

All figures are from `kindb bench load --connections 16` in the scattered layout, with three nodes (`--loops 1 --memory 5G`) on four
virtual CPUs and the generator on a fifth. Other jobs loaded the rest of the machine, and the same build varied by 20% over an hour.

## Result

Three alternating runs of 5,001,522 rows on new processes. "After" includes the new compiler options and other changes of that time.

| | Before (b298187) | After (c6778c4) | PostgreSQL |
|---|---|---|---|
| Thousand rows/s | 75; 79; 72 | 96; 100; 96 | 104; 109; 105 |
| Busy time of the server CPUs, µs per row | 52; 50; 55 | 40; 38; 40 | 35; 33; 35 |

## Roofline

Twice PostgreSQL's rate allows about 18 µs a row. A row is 2.7 keys, so 8.1 on three replicas. RocksDB alone, fed sorted batches of that
shape, takes 0.75 µs to insert a key and 0.5 µs to flush it, and the load's one compaction takes about 0.55 µs. That is 15 µs a row
before any Java code runs. The profile of 5,000,000 rows, after the changes:

| Share | Where |
|--:|---|
| 40% | RocksDB writes: 21% memtable inserts, 12% flushes, 7% compaction |
| 14% | The gateway: 5% parsing, 6% rows, keys and the plan, 3% sorting and sending |
| 12% | Leaders' votes: 4% RocksDB reads, 2% the value cache, 2% locks |
| 10% | The collector |
| 5% | The compiler. With the first 8 s, which the profile lacks, it is 10 to 15% |
| The rest | Decoding, updates of the value cache, the network, the log and checkpoints |

## Changes

Each gain is from one run, or from one node of a cluster whose other two nodes ran without the change. Identical nodes differ by 2%
in their loops' CPU, so the second method resolves much smaller gains than consecutive runs do.

| Change | Gain |
|---|---|
| Less inlining and fewer loop optimizations | The compiler's CPU fell from 77 to 29 s in 2,800,000 rows. The mix needs more inlining, and the options now in use give 12 s of that back |
| `InsertPlan`: plain inserts skip the write buffer and the checker | 7% of a node's loop CPU, and 24% of its collector's |
| With it, encoded lists at the gateway and the leader, and locks as hashes | The collector fell from 37 to 22 s and the loops from 112 to 91 s, but the run before had three CPUs |
| One multi-get for a prepare's conditions | 9.2% of the profile to 5.9% |
| Reused buffers for frames, Raft batches, the log and storage batches | They were 36% of the allocated bytes. With the multi-get, the loops fell from 90 to 83 s |
| Eight files in level 0 instead of four | Compaction fell from 32 to 36 s to 21 to 24 s. A read that misses the value cache probes more filters; I did not measure that in the mix |

I had expected the encoded lists to remove most of the collector's work. It still copies the bytes of each prepared transaction on each
replica, about 600 a row, because a commit outlasts several young collections.

The multi-get uses RocksDB's C API. The Java API reports a failed read as an absent key, and nearly every key of a load is absent.

## With the memory tier

On 12 CPUs, 5 million rows, three alternating runs on a host that withheld CPU time: KinDB loaded 227, 226 and 288 thousand rows/s, and PostgreSQL 190, 194 and 257. **That is 1.1 to 1.2 times,
and still a miss.** [The tier](memory-tier.md) removed the gets, which with the cache were 6% of a load, and adds about 5% of its own. A parser for ISO timestamps removed 3%.

In quiet runs a row costs about 28 µs: 20 on the loops, which are 80% busy, 3 in the compiler and 3 in flushes. Twice PostgreSQL's rate would leave the loops about 15. In a local profile, a quarter of
their time is memtable inserts, a quarter the gateway, and a sixth the votes; no other method exceeds 2%. I did not establish why 0.1.0 loaded 7 to 11% faster than the builds after it. A candidate is that a load can make a node report slow
links and hand over its leaderships, which one local load logged and another one suggested.

## Loads that refused each other

On 512 MB nodes the faster gateway made one load fail with 40001 that used to finish. A refused commit was sent again at once. Its
prepared parts filled the budget, so that even the exempt transaction was refused, and the queue of wide commits put a retry last, where
its exemption expired. Large commits now queue by age and pause after a refusal, and the budget counts 30 bytes for an encoded key
instead of 150. The two were measured together, in single runs:

| `--memory 512M` | b298187 | Faster gateway | With the queue |
|---|--:|--:|--:|
| 604,799 rows, 256 partitions | 86 s | 39 s | 11 s |
| 340,114 rows, 4,096 partitions | 88 s | Failed | 25 s |

## What did not help

| Idea | Result |
|---|---|
| No memtable filter | Inserts cost 28% less, but every read would search the memtables. Not kept |
| A third of that filter's size, with prefixes only | About 6% of a node's loop CPU. Not kept: reads of composite keys would lose the filter |
| RocksDB's write groups; no insert hint | Inserts cost 10% and 50% more |
| RocksDB's performance counters off; 16 kB blocks; direct I/O for flushes | Within the noise |
| Huge pages for all malloc arenas (`glibc.malloc.top_pad`). `glibc.malloc.hugetlb` alone leaves the memtables on small pages | No change of a node's loop CPU, in the load or in the mix |
| No value-cache lookup when an entry is written | 2% of a node's loop CPU, which is the noise |
| Ingest sorted files instead of inserting | Not built. It would save about 18%. Each file spans all partitions, so it overlaps the memtable, and RocksDB then stops all writes for a flush |
