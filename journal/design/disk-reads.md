# Reads from the disk

## Problem

RocksDB was read on the event loop. With data beyond memory, each miss stopped every partition of that loop, its heartbeats and its clients, and a
node with one loop could have only one read in flight.

## Options

| Option | Verdict |
|---|---|
| Make `get` and `scan` return promises | Every evaluation becomes interruptible between two reads, and must then defend itself against writes in between. Not built |
| A worker reads the data and installs it in the memory tier | The load races with writes to its range, and a large row or a tiny tier never makes progress. Not built |
| Throw at the first miss, load it, and start again | A batch of 256 steps would take 256 serial loads and quadratic work, and the handlers' `catch` clauses would see it. Not built |
| **Treat a miss as absent, finish the evaluation, discard it, load all misses into the block cache, and repeat** | Chosen. Loads are parallel, return nothing, and so cannot be stale |

The risk of the chosen one is a result that is used although it rests on a miss: a child range that looks empty would leave orphans. `PendingMutation.publish`
asserts that there was none, three quarters of the seeds inject misses, and a mutation removes the check. The cost is that a miss reads its key two or three times.

Progress first looked like a matter of counting rounds. The simpler rule is that a reader may block on whatever it has loaded once, which is then in the block
cache or the page cache.

## Surprises

- **RocksDB 11.8's MultiGet ignores `kBlockCacheTier` for data blocks.** A unit test expected a miss and got the value. `Get` and iterators honor it, so bulk reads
  now use single gets. An earlier version reported such a miss as an empty value, so `RocksStorageTest` compares cold reads with a model.
- **A cascade's scan must not be repeated after the leadership has ended.** By then the tombstone may be gone and its key reused, and the scan would find the new row's
  children. Reading the code showed that; its page is now dropped.
- **Whole filters collapse beyond memory.** The first run, 5.0 GB of files on a 1 GB node, served 616 of 1,000 requests/s and read about 700 kB from the disk for each, a fifth
  of it on the loop. The files came from a larger node, which wrote one filter and one index for each file, and those no longer fitted in the block cache. By estimate, a node of 8 GB
  with 32 GB of data is near that point too. Filters and indexes are now always partitioned.
- A new leader read the rows of inherited transactions only for their before-images, which reads older than the leadership cannot use anyway. It now marks the history
  as unreadable before such a commit.

## Results

`scripts/measure-cold-reads --rates 1000,2000 --duration 10`: one loop on two CPUs, 1 GB, 25.7 million rows in 4.1 to 4.8 GB of files. Three alternating runs on the same files, which had
partitioned filters for both builds. The host withheld about 30 CPU-seconds from the third run before and the second run after, and 11 from the third after.

| At 2,000 requests/s | Before | After |
|---|---|---|
| Read from the disk by the loop in 9 s, MB | 330; 285; 175 | 0; 0; 0 |
| `SELECT 1` on another connection: p99, ms | 51; 46; 102 | 3.3; 31; 3.8 |
| Its longest wait, ms | 90; 81; 110 | 11; 47; 14 |
| p99 of the slowest type, ms | 2,507; 963; saturated at 1,242 | 53; 259; 22 |
| At 1,000 requests/s, the same | 102; 62; 11,076 | 26; 134; 28 |

In one of the six trials the loop read 0.3 MB, presumably loaded blocks that both caches had dropped again. A request reads about 16 kB. In a local profile of a 512 MB node, a load
was about 2.7 blocks, since filters and indexes miss too, and the workers used as much CPU as the loop.

A cascade of 10 million children on 2 GB nodes spent 14% of its CPU in the loop's first probes, 20% in the loads and 11% in the repetition. A batch now leaves all its keys to the workers after
its first miss; I did not time that. Handing the loaded values to the repetition, when no write has touched them, would save the third read. [That is now done](large-data.md).

## One visibility evaluator

Single reads, batched reads and row reads each tested prepared writes and versions in their own way, and needed three mutations for one rule. The row read had an advantage
that the others lacked: a row whose version is at most the timestamp is the answer without any before-image. `SnapshotView` now has that rule and one outcome for all three, and a
row read is a view whose observed clock is infinite. The three RPC services remain.
