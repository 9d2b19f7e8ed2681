# Importing a live PostgreSQL

**Problem.** A move through a dump stops writes for hours. Of a restore's 136 s for 3.74 million rows, 37 s loaded rows, 38 s copied them again for their primary keys, and 54 s built indexes and foreign keys.

The rejected options were not built or measured.

| Question | Chosen | Rejected |
|---|---|---|
| Hiding the tables | A lock on the database, in the catalog | A hidden database, whose objects would all have to move at the cutover |
| Fencing an old owner | The lock's token, since a new one is a catalog version | An advisory lock, which outlasts a dead node by 300 s |
| Indexes | Written with the rows, in single-partition commits | A backfill, which scans each table twice |
| Repeating a chunk | Stamps derived from its id, with conditions | Blind writes, which merge the duplicate keys of a corrupt source silently |
| A lost snapshot | An LSN for each table | One for each chunk: rows move between pages, and an update omits its unchanged TOAST values |
| Applying changes | Serial batches with a position row | Workers by primary key, which must synchronize for key updates and UNIQUE values |

## Measurements

3.74 million rows in the scattered layout, 256 partitions, three cold nodes of one loop and 3 GB. They shared three CPUs with PostgreSQL and with unrelated work, so the figures are rough. In the order of the runs:

| Run | Seconds | Nodes' CPU seconds |
|---|--:|--:|
| Previous restore of pg_dump's output | 136 | 335 |
| Import | 62 | 163 |
| Bulk restore | 92 | 223 |
| Import, under a profiler | 68 | 184 |
| Import on warm nodes, beside another busy process | 77 | |
| Previous restore | 132 | 352 |
| Import | 42 | 113 |

So only one run reached three times the previous rate. The guess that compilation explains the gap was not confirmed: it took 13 of a node's 65 CPU seconds, against 30 for its loop and 13 for RocksDB's threads. The loop's profile is flat; applying writes is 28% of it, and parsing and encoding 12%.

With the mix on the source at 20 requests a second, and the owner killed during the copy, the import took 115 s. Verifying took 12 s and finishing 2.3 s. After a workspace delete in KinDB, the subscribed source's seven tables were equal.

With 10 million rows on two CPUs and 3 GB nodes, the restore took 701 s and the import 292 and 339 s, which is 2.4 and 2.1 times its rate.
Of a node's 205 CPU seconds, its loop took 69, compactions 50, the workers 45 and the compilers 17; no method exceeded 5% of the Java samples. Validating the foreign keys was a fifth of the time.
Omitting that would come near the goal, and was rejected: a source with disabled triggers can hold orphans. After 45 s of the mix in KinDB, all tables of the subscribed source were equal.

## Attempts at three times the rate

None was kept. Each line is one import of 5 million rows on three shared CPUs, whose CPU seconds varied by 10% without any change.

| Attempt | Nodes' CPU seconds | Verdict |
|---|---|---|
| None, on 8 GB nodes | 185; 186 | The loops have 94, the compilers 33, the workers 23, compactions 22, flushes 15 and the collector 9 |
| Sort eight batches together, so that each covers fewer memtable nodes | 162; 167; 171 | It looked like 12%. But the compilers' time fell as much, and a run without it had the same 83 s on the loops. The host had changed |
| Always allow the window 40 ms | 189; 153 | The import's own heartbeat counts as a client, which I expected to throttle it. The runs took 84 and 85 s, against 81 and 91 s |
| Twenty files in level 0 instead of eight, on 3 GB nodes | 221, against 229 and 232 | Compactions fell from 34 to 18 s, and the workers' reads rose by 5 s. It only defers a compaction at this size, and doubles the temporary disk space |

Of the Java threads' samples, memtable inserts have 16%, the memory tier 11%, parsing and encoding 9%, and sorting 2%. So no local change gives the missing quarter.

[50.9 million rows](../../docs/performance.md#streams-and-import) took 1,237 s to copy, 415 s to validate, and 20 s to catch up. The rate fell from 65,000 rows a second before the kill to about 30,000. The killed node's 10 s and its catch-up cost about a minute.
At 42 million rows, a node had flushed 7.3 GB and compacted 22.3 GB. Of the CPU time at that point, compactions had 40%, the loops 26% and the workers 25%, which insert into the memtable and read RocksDB for each primary key.
Every flushed file spans all partitions, and keys begin with the partition, so each compaction rewrites tables that were complete long before.

**What could reach the goal.** Spool each partition's writes unsorted, sort them once, and ingest one file for each partition and table. That removes the memtable, the compactions and the reads, since a sort finds duplicates, and a merge of two sorted files validates a key.
It needs a replicated ingest command and a spool that survives a kill. It was not built. Dropping only the conditions on primary keys was rejected again, for the reason in the first table.

**Open.** A takeover repeats each incomplete table; other nodes could hold the snapshot instead. A restore parses on one node.
