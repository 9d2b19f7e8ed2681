# The memory tier

## Problem

In a profile of the saturated mix, RocksDB's reads were 5.5% of the CPU, the value cache and the batches 4.4%, and memtable inserts 4.5%, although nearly every
read by key hit the cache. The cache could not say that something is *absent*. So each insert asked RocksDB for its own key, each first list and each
deleted row's child ranges were a seek, and each of those could force the partition's pending batch into the memtable while it was still small.
An unsafe experiment, a preloaded hash table in which a miss meant absent, bounded the gain at 15% of the CPU.

## Options

Only the last was built; the others were compared by reasoning.

| Option | Why not |
|---|---|
| A hash table of loaded prefixes | The right prefix length depends on the schema and the query: 14 bytes are one row with a `bigint` key, and a whole tenant with a composite one. The prefix of a *new* key is never loaded, so an insert still misses |
| The same, with a flag for relations that are wholly in memory | The first eviction clears the flag for good |
| Pages of consecutive keys, as in a buffer pool | Partitions are hashed, so a hot row's neighbors are cold. It would cache 4 kB for a row of 130 bytes |
| Dirty records in the tier, written back at eviction | Followers would need the tier too, and snapshots would have to merge it. The pending batches already delay the writes |
| **Sorted records, with a bit for each gap that is known to be empty** | One rule for rows, lists, absent keys and table ends, and for every key type. Memory is spent by record |

The safety argument is one line: forgetting is always right. So no operation has to get a page, and a scan's gaps are marked only where both bounds
are still present. The price is a tree search, about twice the cache misses of the old hash lookup. Records hold whole keys, which costs about a sixth
more memory than prefix compression would, and makes a split or a merge a plain copy.

Admission by scan size was the first plan for resisting scans. But a large scan reaches a partition as many small pages, or as reads by key through an
index. A filter that admits a key at its second miss treats all of these alike.

## Results

Three nodes on 12 virtual CPUs, 5 million rows, scattered, against the commit before the tier; two series of three alternating runs on an otherwise idle machine. After the load and
the mix, a node's tier held 565 MB and had answered about 4 million reads, with **no read of RocksDB** other than the 87 scans of its empty partitions at the start.

| Measure | Before | After |
|---|---|---|
| Load, thousand rows/s, first series | 236; 298; 331 | 337; 342; 368 |
| The loops' CPU in that load, s | 143; 122; 110 | 106; 105; 88 |
| Load, second series | 179; 234; 233 | 227; 226; 288 |
| Saturated mix, thousand requests/s, first series | 68; two not recorded | 80; 83; 104 |
| The same, second series | 47; 49; 66 | 51; 60; 69 |

"After" includes the smaller changes below and a parser for ISO timestamps; only the second series has the sorted batches. The host withheld 50 to 105 CPU-seconds from four of its six runs.
The mix was faster in all four pairs, by 4 to 24%, but **the ranges overlap, so its gain is not established**. By a local profile, all storage code on the loops is now 6% of the mix,
against about 15% in the profile above.

One result points the other way, and I could not explain it. In the first series, a 9 s trial at 50,000 requests/s, 11 s after traffic began, met 50 ms for every type in two runs before the
change and in none after it. I did not record by how much. In the second series neither build met it.

Single changes:

| Change | Measurement |
|---|---|
| Sorting a batch before its insert | 2.0 to 2.2 µs a key unsorted; 1.1 to 1.4 sorted, plus 0.2 for the sort. Three alternating runs of RocksDB alone, on a busy machine: batches of 512 random keys in 13 relations. By that, about 1.5 µs for each request of the mix |
| A memtable filter of prefixes only, a third of the size | In that test: 2.0 to 2.5 µs with the old filter, 2.0 to 2.2 with this one, 1.7 to 2.1 with none. So the gain is within the noise. The filter stays for nodes whose data exceeds the tier |
| Checking the flush backlog every 10 ms, not before each sync | The check was 2.3% of one profile of the mix |

## What went wrong

- The first profile of a load still had 4.9% in RocksDB's gets. The new counters showed the tier of one node dropping to 0 bytes: on a busy machine the load
  made its links look slow, so it handed all its leaderships over, and took them back later. A group now stays in the tier for 30 s after its leadership.
  The false alarm itself remains. It appeared once in twelve runs on a quiet machine.
- The preloader first took a slice of every turn. It now pauses for 1 ms after each slice while the loop serves clients.

## Not done

Rows above 2 kB are read from the block cache; the old cache held up to 8 kB. Followers have no tier, so a new leader starts cold and preloads.
