# RocksDB under several event loops

## Problem

Storage is the largest fixed cost of a request: every write is applied three times, and a quarter of all
requests scan one parent's newest children. Several loops share one database.

## Measurement

Four loops, 3.2 million puts of 22-byte keys and 100-byte values in batches of 16, about eight keys per
prefix, a 2 GiB budget. CPU time of the loop threads, without compaction. Three alternating runs of each write
mode on a shared 32-core virtual machine; the read rows cover all six runs.

| Operation | CPU µs |
|---|--:|
| Put, default write groups | 4.7 to 5.6 |
| Put, `unordered_write` | 2.1 to 2.5 |
| Get | 4.9 to 5.9 (9.1 in the first run) |
| Ascending prefix scan, reused iterator | 13.6 to 19.9 |
| Descending prefix scan, reused iterator | 16.0 to 24.0 |
| The same without the prefix filter, on a new iterator | 22.2 to 28.9 |
| Scan of an absent prefix | 3.3 to 4.4 |

## Choices

- **`unordered_write`** halves the cost of a put. By default, writers form a group and spin until all of
  its members have finished. What is given up is that a snapshot may see part of a batch that *another* loop
  is writing. A snapshot is only read for groups of the loop that took it, so that does not matter.
- **The batch is serialized in Java** and crosses JNI in one call. To read its own writes, a session keeps a bit per
  hashed key prefix and submits the batch when a read may depend on it. An overlay map would have had to copy every
  key and value, and to merge with scans.
- **One prefix iterator per session, with bounds that are overwritten in place.** A reused iterator without an
  upper bound was the first plan. It fails for composite keys: a workspace's rows share one prefix, so during a
  cascade each short scan would walk over all the deleted rows that follow it.
- **Descending scans seek to the prefix plus 40 bytes of 0xFF.** RocksDB takes the filter prefix from the seek
  target, and the natural target (the prefix's successor) has another prefix. A `bytea` key can exceed that padding,
  so the first such key writes a marker that switches the store to unfiltered scans. The filter and the reuse
  together save about a quarter of a descending scan, less than I expected; the tree here had few levels.

## Cached ranges

[The memory tier](memory-tier.md) has since replaced this cache, and batches are now sorted.

The first cache of scans was keyed by their bounds, and any write under the same 14 bytes dropped it. The next list of children then
submitted the pending batch and searched RocksDB, and with composite keys one insert dropped all of a tenant's lists. The cache now
holds the pairs of a range under the scan's exact prefix, and a write updates them. In single profiles of the mix on 513,507 rows, RocksDB's
scans fell from 4.7% of the CPU to 2.4 and 2.8%. With 5,000,000 rows, in the first minute, they are 6.5%, presumably first reads.

## One batch for each group, held back

With one batch for each turn, memtable inserts took 8.3% of the mix, and half of that was one function: the skip list's search,
which missed the cache at each of its lower levels. A turn's few keys belong to different groups, so they share no path.

Two thirds of all writes are applied by followers, which never read. A session now keeps a batch for each group until it has 64 KiB,
the session holds 4 MiB, a read may depend on it, or a checkpoint saves the group. A group's keys are adjacent, so a batch shares its
misses without being sorted. In local profiles the share fell to 1.8%, and to 3.5% in a window that contained a checkpoint.

The order between groups is no longer the order of the writes. Only a checkpoint image depended on it, and it now submits its
group first. The simulated store holds batches back in the same way.

| Not built | Why not |
|---|---|
| Cancelling short-lived keys before they reach RocksDB | Prepared writes, outcomes and tombstones are only in memory and in the log, so few such keys exist |
| A hash memtable | It excludes concurrent inserts, and each snapshot scan would sort it |
| The lowest CPU priority for flushes | On a busy machine they would starve, and a write stall blocks an event loop |

The simulated store and RocksDB pass one contract test, which compares random operations with a sorted map.
