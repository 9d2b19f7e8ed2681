# Row events instead of a net effect

**Problem.** A commit logged one old and one new value for each key. Independent model testers showed that a subscriber then loses rows: a new primary key and a swap became deletes, an outbox row vanished, and valid statements merged into a cycle of keys.

The rejected options were reasoned about, and not built, except where stated.

| Question | Chosen | Rejected, and why |
|---|---|---|
| What is logged | An event for each statement and row, beside the net effect. It has a value only if that is later replaced | Pairing deletes and inserts by the row's lineage: it gives key updates, but no outbox row and no spare value. Every write of the buffer: the waves of one statement pass through duplicate keys |
| Which commits | Those with several writes, for published tables | Only those that write a row twice: a subscriber's own keys, and an outbox, need the order of distinct rows too |
| A swap in one statement, which PostgreSQL refuses | A further update to NULL or a random value that passes the table's checks, or else 0A000 | PostgreSQL's 23505, which I built first: the manual allows swaps, and `ReplicationTest` publishes one |
| DDL after a write in the same block | The event has the earlier name and publications, or the dropped table's definition | 0A000, which I also built for drops. The simulator's ordinary migrations failed |
| A block changes constraints after a swap | The gateway plans under the definition of the statement and the last one, and orders the events by their positions | Logging the earlier indexes for the reader: a larger format for a rare case. Only the statement's definition: a subscriber that adds a UNIQUE constraint first would stop |
| A swap whose key has only NOT NULL references | A free parent, or else 0A000, unless the foreign key is deferred. Without a free parent no sequence of updates exists, and PostgreSQL refuses the statement too | A delete and an insert, as in 0.4.0: the subscriber loses its own columns and children. A random value without a parent, which I built first: it stops a subscriber that enforces the key |
| Older commits | Keep their order and LSNs | The new rules for delayed deletes: a resumed slot could release a row below its confirmed LSN, and lose it |

## Cost

`scripts/measure-streams slot --memory 2G`, with 0.4.0 and this change alternately. Three nodes, the writer and the reader shared a few CPUs of a machine with a load of about 35. Each cell has the three reads of one run's backlog, in thousands of changes a second; the first has cold code.

| Rows in a transaction | Backlog | 0.4.0 | With events |
|---|---|---|---|
| 20 | 1,000,000 | 257, 329, 329; 259, 328, 329; 261, 327, 329 | 206, 246, 283; 209, 246, 282; 234, 329, 329 |
| 1 | 200,000 | 113, 129, 130; 113, 193, 194; 113, 194, 194 | 112, 129, 130; 114, 130, 194; 115, 191, 192 |

So events cost up to a quarter of a slot's rate, and a single write has none. The steps between the figures match the keepalive of 500 ms, which ends a read.

`scripts/measure-streams events --rows 100000 --repeats 5 --memory 2G` gives the three nodes' CPU time in microseconds for each row. 0.4.0 and 0d51e766 alternated, on three CPUs of a machine with a load of 20 to 60.
A slot exists in all passes, so the two kinds of write differ only in their events. Each figure is the least of a run's five passes.

| Transaction | Release | Write, unpublished | Write, published | Catch-up |
|---|---|---|---|---|
| 20 inserts | 0.4.0 | 21.5; 26.4; 23.0 | 21.7; 24.2; 27.3 | 5.2; 8.3; 6.8 |
| | With events | 24.9; 24.4; 24.1 | 26.7; 25.9; 29.2 | 8.3; 8.5; 10.9 |
| 20 updates | 0.4.0 | 21.2; 25.2; 20.7 | 17.8; 25.3; 20.8 | 4.0; 5.2; 4.9 |
| | With events | 21.5; 23.5; 22.1 | 18.4; 24.3; 24.5 | 6.9; 6.9; 8.6 |
| A block with a parent and 4 children | 0.4.0 | 106; 101; 109 | 114; 102; 131 | 13.1; 10.6; 13.6 |
| | With events | 118; 148; 134 | 121; 155; 137 | 12.6; 13.6; 15.1 |
| 1 insert, which has no event | 0.4.0 | 96; 104; 104 | 88; 98; 98 | 12.5; 12.5; 14.0 |
| | With events | 99; 114; 129 | 99; 122; 134 | 14.0; 16.0; 17.5 |

- Within one build, publishing adds a median of 2 to 7% to a write. That is below the noise: on 0.4.0, which has no events, the same difference ranges from -16 to +20%.
- The median catch-up of 20 rows costs 1.7 to 2.0 µs more for each row, which is 25 to 41%.
- Small transactions took 10 to 26% more than on 0.4.0 even when unpublished. So events are not the cause, and these runs cannot tell the other changes from the machine's load.
- My first form had one pass of 400,000 rows. Its figures varied by a factor of two, and its catch-up of 20 inserts was 12 to 17 µs against 6 to 9.

## Checks

| Check | Result |
|---|---|
| `PublisherComparisonTest` on the nodes of 0.4.0 | All six seeds fail |
| Its seeds 100 to 201, with 50 cases each | One failed, and showed [two cascades out of order](../bugs/archive-saw-two-cascades-out-of-order.md) |
| Seeds 300 to 401, after that fix | All 5,100 cases passed |
| Seeds 600 to 701, with joined transactions on disk and checked temporary keys | All 5,100 cases passed |
| Three slots of 0.4.0 with a backlog and a running cascade, after the upgrade of their node | All three subscribers were equal, in one run |
| A rolling upgrade from 0.4.0 under key updates, swaps and cascades, with a connected and a disabled subscriber | Both were equal afterwards, in one run |
| A tester's load with strict consumers and subscribers, once with DDL and undo and once with six faults | 570,000 changes, and all 20 copies were equal |
