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

With 10 million rows on two CPUs ([figures](../../docs/performance.md#streams-and-import)), the import had 2.1 and 2.4 times the previous rate. 50 million rows were not run: they need 25 GB, and their source 14 GB.
Of a node's 205 CPU seconds, its loop took 69, compactions 50, the workers 45 and the compilers 17; no method exceeded 5% of the Java samples. Validating the foreign keys was a fifth of the time.
Omitting that would come near the goal, and was rejected: a source with disabled triggers can hold orphans. After 45 s of the mix in KinDB, all tables of the subscribed source were equal.

**Open.** A takeover repeats each incomplete table; other nodes could hold the snapshot instead. A restore parses on one node.
