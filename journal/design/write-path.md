# The cost of a write

## Roofline

Counts from the code, for the scattered layout with three replicas, before the changes below. A call is a request and its
response between the gateway and a leader. Each log entry and each put happens on three replicas.

| Request | Share of the mix | Calls | Log entries | Gets | Puts and deletes | Least possible: calls, entries |
|---|--:|--:|--:|--:|--:|---|
| Insert with two parents | 12% (with fewer parents too) | 6 | 6 | 3 | 3 | 3, 3 |
| Update of plain columns | 12% | 2 | 1 | 2 | 1 | 1, 1 |
| Reassign a task | 2.25% | 5, and 1 later | 4, and 1 later | 3 | 3 | 3, 2 |
| Move a task | 0.75% | 11 | 8 | 7 | 3 | 7, 4 |
| Delete a leaf with two parents | 2.9% | 1, and 2 later | 1, and 2 later | 1 | 3 | 1, 1 |

Without cascades, that is about 1.2 calls, 1.1 log entries and 0.65 puts per request of the mix. `ReplicationBenchmark`
puts an entry at 4 to 21 µs over its three replicas, and a put into a memtable costs 3 to 9 µs on each. So the puts alone
take 6 to 18 µs of a budget of 75, and no protocol removes them. Half of the calls and entries can go.

A loaded row is 2.7 keys, so 8 puts, each of which is also flushed and compacted. In a profile of a warm load (2.3 million
rows, 81 µs a row, on a busy machine) the shares were:

| Share | Where |
|--:|---|
| 37% | RocksDB: 13.6% compaction, 9.5% memtable inserts, 7.3% flushes, 6.2% gets |
| 22% | The collector. About 70 objects per row stay live while its COPY commits, and so are copied |
| 7% | The JIT compiler |
| 3.3% | The value cache |
| 3% | The lock table |
| 2.3% | Before-images |
| 1.5% | Parsing the input |

## A JDBC batch with generated keys

A batch of 2,000 inserts with `RETURN_GENERATED_KEYS` took 10 to 16 s, and I first suspected something quadratic in the write
buffer. The cause is in the driver: it appends `RETURNING *`, and when a returned column has no size limit, such as `text`,
`flushIfDeadlockRisk` sends Sync after every row. Each row is then its own transaction, and waits for a disk sync.
Three-copy PostgreSQL took 3.9 and 4.1 s for that batch on the same busy machine, against 0.07 s without generated keys.
Naming the key column, as in `prepareStatement(sql, new String[] {"id"})`, keeps the batch together.

The batch without generated keys showed a real gap: 3.0 s here. Its statements form a transaction, and each read its key and its
parents before the next one began.

| Option | Verdict |
|---|---|
| Check only at Sync or COMMIT | Not built. The error would arrive after the failing statement had been reported as complete |
| Check in the background, hold back the responses, and rewind input and output after a failure | Not built. It needs marks in three layers |
| Look ahead in the input, run the executions as one statement, and keep their results; after a failure, forget that | Chosen. The protocol code still handles each message in turn |

## Inserts without before-images

A `count(*)` failed with 40001 after 30 s while COPY loaded another table. Each inserted row took a null before-image of about
190 bytes, so a load evicted the history, and with it every timestamp older than a fraction of a second. But a row carries its
version: one that is newer than the read, after all recorded changes are undone, was inserted later. What is still needed is
the vote timestamp, which decides uncertainty, and that is 16 bytes per transaction and partition. Treating every newer row as
uncertain would need no record at all, but a stream of inserts could then restart a list of children for ever.

## Outcomes share log entries

| Option | Verdict |
|---|---|
| Register at the parents, then commit at the row: 3 entries for an insert with two parents, not 6 | Not built. It adds a serial round, and it ends the rule that a stale entry never becomes valid. Steps, probes and UNIQUE lookups rely on that, so each would have to fence a pending insert |
| The leader applies a commit before it is in the log | Not built. Its storage would be ahead of a successor's log, which breaks the replica checksum |
| The leader keeps the outcome back, and writes it with the partition's next entry | Chosen. The same 3 entries under load, and no change to the protocol: an outcome could always be late |

The locks stay held meanwhile, so whatever waits for one flushes the outcome at once, and then waits one replication round that it
formerly often avoided. Aborts, cascading deletes and large transactions are never kept back. The saving needs another entry within
100 ms, so it shrinks when a partition has fewer than ten writes a second.

## Fewer live objects

Followers keep a prepared transaction as the bytes that they received, and never decode its locks. A lock is one list node instead of
five objects. The maps of keys used `Arrays.hashCode`, which gives 65,536 consecutive big-endian ids about 8,000 distinct values.

## Updates that the partition evaluates

An update by key was a confirmed read and then a commit, and on a hot row also an intent, so at most one update per round trip plus
replication round. PostgreSQL holds the row lock through its commit, so it too makes one per replication round.

| Option | Verdict |
|---|---|
| Guess the row from a cache at the gateway | Not built. Any other gateway's write makes the guess wrong, most of all on hot rows |
| Send the SQL expressions | Not built. `partition` lies below `sql`, and errors would have to travel back in PostgreSQL's form |
| Send values, integer increments and comparisons, and fall back to the read for everything else | Chosen. The partition never produces an error: it votes no |

Patches share their lock with each other. At first I meant a patch to be refused by any intent, as every other prepare is. But the
fallback queues with intents, which would refuse the next patches, so one transaction block could switch a hot row to the slow path
for as long as it stayed hot. A patch holds no other lock, so it queues behind UPDATE intents instead.

## Concurrent loads on a small node

Eight COPY statements of 20,000 rows on 512 MB nodes got 40001 for 60 s. Each grew until the node's write memory ran out, failed,
and was sent again at once, so an old one had no better chance than a new one. Letting the largest exceed the budget would need up
to twice the memory. COPY can simply stop reading its socket: above half the budget, only the oldest holder goes on.

## What did not help, and what is left

| Idea | Result |
|---|---|
| Prove a COPY's keys absent with one scan per partition instead of a get per row | Built, and dropped. Evaluating prepares was 9.2% of a load's profile without it and 10.2% with it (one run each, busy machine). Gets fell only from 5.5% to 4.0%, and the scans cost 1.8% |
| No reverse-index entries where the child's primary key starts with the foreign key | Not built. In the tenant layout that holds only for the three edges to `workspaces`, about a tenth of the rows, and every reader of entries would need a second path |
| Outcomes without acknowledgements | Not built. The acknowledgement is what lets a partition forget an outcome |

After these changes a warm load took 62 to 71 µs a row on the busy machine. RocksDB was 30 to 42% of that, the collector about 16%,
and the JIT compiler 12 to 17% (45% in a load of 700,000 rows on new nodes). Twice PostgreSQL's rate on 12 cores allows about 25 µs a row,
which RocksDB's eight puts alone nearly use up. A load would have to bypass the memtables, with sorted files that span many statements.
In the mix, evaluating, replicating and syncing writes is now about a fifth of the profile, with no method of the protocol above 0.4%.

A refused delete still takes five serial rounds, a moved task three, and a reassigned task two.

## Measurements

Three nodes on 12 virtual CPUs, 513,507 rows, commit a201a11. "Off" is the same commit with shared outcome entries, patches and grouped
inserts disabled in the source. The runs alternated on an otherwise idle machine, but its host withheld 95 to 400 CPU-seconds from each,
so only the hot row's gain exceeds the noise.

| Measure | Off | On |
|---|---|---|
| Updates of one row a second, 64 pgbench clients (patches alone) | 378; 329; 516 | 28,847; 3,261; 24,573 |
| Inserts under one parent a second, 64 clients (shared outcome entries alone) | 12,343; 6,802; 10,875 | 19,174; 2,110; 16,499 |
| Mix at 40,000 offered, µs per request. No run kept up | 301; 311; 235 | 1,046; 618; 222 |

The two bad mix runs could have meant that late outcomes collapse under overload, so I repeated the comparison on nine pinned cores of the
busy local machine: 248 and 203 µs off, 186 and 192 µs on. That shows no collapse, and is too noisy to claim a gain. Neither change was
measured alone in the mix. By count, they remove 3 of an insert's 6 log entries and 1 of a plain update's 2 calls.

The remaining figures are local, from the busy machine at different times:

| Measure | Before | After | PostgreSQL, three copies |
|---|---|---|---|
| JDBC batch of 2,000 inserts, warm, s | 2.6 to 3.0 | 0.88 | 0.07 |
| Updates of one row a second, 64 clients | 210 to 241 | 7,226 to 9,768 | 410 to 506 |
| Inserts a second under one parent; under 1,000 parents | | 5,203; 5,142 | 10,183; not measured |
| Server CPU per loaded row, µs (with other changes too) | 81 | 62 to 65 | not measured |

My first attempt to time grouped inserts used a pgbench pipeline and showed nothing. pgbench prepares each line of a script separately, so
no two executions share a statement.

## The writes of the mix, by profile

Three saturated nodes with one loop each on four CPUs of a busy machine, 513,507 rows. I had expected writes to take over half of the
CPU. They take 41%, without their clients' sockets and SQL: Raft 8.6%, log syncs 7.8%, votes 6.5%, applying on leaders 4.6%, the gateway
4.1%, applying on followers 3.7%, cascades 3.1% and routing 2.7%. Apart from system calls and RocksDB, no method exceeds 0.6%, and the
largest are the first accesses to a partition's objects. The shares below are from one profile each.

| Attempt | Result |
|---|---|
| Followers apply small commands in batches, within 100 ms | 3.7% to 2.3%. Kept. The first version also deferred the outcomes of large transactions, and one tick then applied a whole COPY |
| A pass over each Raft batch that touches its groups first, so that the cache misses overlap | 8.6% to 7.6%, while unchanged parts moved by as much. Removed |
| Send appends at once to one follower only, and to the other in batches | Not built. It would save about 3%, and each commit would depend on that follower's pauses |
| Send the outcomes of a turn in one call for each node | Not built. It would save about 1% |

A node without the batches, the [insert plan](bulk-load.md) and the [padded log files](wal-group-commit.md) used 1 to 2% more loop CPU than
its two peers, in one run. That is within the noise, so no gain is claimed for the mix.
