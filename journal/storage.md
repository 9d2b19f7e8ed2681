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

The simulated store and RocksDB pass one contract test, which compares random operations with a sorted map.
