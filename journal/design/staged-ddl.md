# Transactional DDL without table locks

## The problem

DDL in a block committed the writes before it and applied at once. `BEGIN; TRUNCATE t; ROLLBACK` emptied the table, and a Django migration that failed
halfway could not be run again. Every migration tool wraps its statements in a transaction, so this was the normal case.

| Option | Verdict |
|---|---|
| Lock each altered table until the commit, as PostgreSQL does | Simple, but a backfill of a large table stops its traffic. Kept for TRUNCATE and rewrites, where only writers wait |
| Record the statements and run them at COMMIT | Errors come at the wrong statement, and the block cannot use a new index or know that a constraint holds |
| Run each statement as its own job, and undo it with the inverse | Others see a half-done migration, a new key cascades before it commits, and a drop has no inverse |
| **Publish additions up to their last reversible state; keep the rest private** | Chosen. The states already existed for single statements |

Only the last was built. Its cost: one job runs at a time, so an open block delays all other DDL. Concurrent blocks would need the catalogs of several jobs to be merged,
and a migration tool serializes itself anyway.

## New tables are private

The first sketch published each new table, hidden, at its statement. That is not needed: partitions read any key range without a schema, and the rows stay in the write buffer.
So `CREATE TABLE` publishes nothing, and COMMIT takes two versions for any number of tables. Only a sequence needs a metadata entry, because its counter is stored outside the transaction.

| 500 tables, each with a serial key, a UNIQUE column and a foreign key | Time |
|---|---|
| One block, three runs | 4.3, 3.4 and 2.3 s |
| 500 separate statements | 15.1 s |

Three local nodes, 256 partitions, load average 39 on 32 cores, so the figures are noisy. A statement still costs time in proportion to the catalog. The first version took 4.4 s, then 11 s with
500 tables already present and 19 s with 1,000. The profile was flat: compiling the view 16%, searching it for cascades 14%, diffing catalogs through tree maps 17%, choosing names 25%. The first three
were removed together and not measured separately.

## Validating rows that only the gateway has

The job's workers read stored rows, but `UPDATE ...; SET NOT NULL` must judge the buffered ones. Sending the workers a list of keys to skip would cover NOT NULL, but not a foreign key whose parents
are in the buffer, and the list can hold 300,000 keys. A table that the block has written is instead scanned by a statement of the block. That is one node's work, but needs no new protocol.

Reading the commit path turned up three traps before any test did:

- A stamp changes only for indexed columns. A row that was updated before its index existed would have confirmed its old entry. Buffered rows now get their stamps again. The same conversion lets
  other sessions' transactions survive an added column or index, which gave 40001 before.
- A partition runs a tombstone under the published keys. `DROP CONSTRAINT; DELETE` would have cascaded through the dropped key. Such deletes are expanded in the gateway.
- The commit checked that each key held after every statement, also before the block had added it. Changed tables are now checked on the net effect.

## The decision

The rows commit in partitions and the catalog in the metadata group. Making that group a participant of the commit would have put it into the vote recovery. An ordinary row in the same transaction
does it with one condition and one write. One row per job would need cleaning up, and a deposed leader could write it again afterwards, so there is a single row that only moves forwards.

The rows are then visible a moment before the schema, and for 8 s if the gateway dies. Closing the version before the commit would hide that, but would stop the whole cluster for the length of a large commit. Only the
tables whose new rows may break an old rule are locked. An additive migration locks none.

A write that violated a staged constraint first got its error at once, as during a single statement. But that constraint may be rolled back, so the writer now waits.

## Filling a column

With row locks, the ordinary migration defeated itself. 200,000 rows, 500 requests a second, of which 98% update a row and 2% cascade into the table; same machine and load:

| The UPDATE | Migration | Slowest other update | Slowest delete |
|---|---|---|---|
| Buffered and locked | Failed with 23503 after 7 s: a parent was deleted, and its cascade waited for the row locks | 7.2 s | 5.0 s |
| Written at once, two runs | Committed after 5.2 and 3.4 s | 0.24 and 0.06 s | 1.6 and 1.2 s |

Dropping vanished rows from the buffer at the commit was considered, but cascades keep arriving while a large commit is planned. Writing at once works because nobody can read the column, and a rollback drops it.
The deletes wait while the new key is guarded.

Two things went wrong with a parent table in use, `SET reviewer_id = assignee_id` while users are deleted:

1. The fill wrote a value whose parent had been deleted since its snapshot, and failed with 23503. It now evaluates such rows again.
2. The fill then took 75 s instead of 6. A delete waited for the guarded key while it held its row lock, and the fill needed that row, until the delete timed out. Such a wait now holds no lock.

Afterwards two runs committed in 9 and 10 s. A third, right after a restart of the cluster, got 40001 because its snapshot became unreadable.

With the key added *after* the fill, a parent that is deleted in between still gives 23503. Applying the key's action to those rows would imitate PostgreSQL, but would cascade a delete that was acknowledged before the key existed.

## What PostgreSQL's lock also protected

`ADD new; UPDATE SET new = old; DROP old` is safe there, because the first statement excludes writers. Here a concurrent update of `old` would be lost without a trace, and so would an insert between
`RENAME`, `INSERT ... SELECT` and `DROP TABLE`. Locking at the read would block every fill, since the drop is not known yet. So the commit scans for newer row versions and refuses, and `LOCK TABLE` exists for
running it anyway. The check is by table, so it also refuses the drop of an unrelated column.

The first version of that check compared row versions only, and a review found six ways past it. Each is now a case of `CopyMigrationTest`:

| Case | Cause | Now |
|---|---|---|
| A delete or a cascade step was undone by the copy | A deleted row has no version | The first read's snapshot stays pinned, and the commit compares row counts |
| A row was inserted, copied by a later statement, and deleted | Neither count has it | Reads report the versions that they meet |
| The block also rewrote the table | A rewrite ended the check, although it carries over the old column and not the copied value | The check follows the table to its copy |
| The original was renamed, and the copy took its name | Nothing was dropped | Losing the name counts as a drop |
| REPEATABLE READ | The check used the statement's start, which follows the snapshot | It uses the snapshot |
| A row was larger than a page | The scan expected a value with each key, and threw | It fetches such rows |

Counting at the read would need no pin, but would make a lookup of one key scan the table. A timestamp of the last delete, kept by each leader, would be lost at every move.
Deletes are not checked when only a column is discarded: the order "migration, then delete" explains the result.

The same review read cents under the name `price` during the commit of `UPDATE SET price = price * 100; RENAME price TO cents`. A written table with a new name or default is now locked too.

Two more faults involved another session's open block (`MigrationLockTest`):

- Its buffered write is not stored, so the scan cannot see it, and it then committed into the dropped column or the renamed original. It now fails when it adopts the new catalog. An update of
  other columns survives, as does a plain rename.
- `LOCK TABLE` does not wait for open blocks. Their commits waited for the migration, whose `UPDATE` waited for their rows, until the 70 s timeout. The migration's deadlock search now ends such waits.
  By the usual rule the later wait is the victim, but that is nearly always the migration's, which would then never finish on a busy table.

A row that gets a new primary key between a fill's snapshot and its batch is not filled, like an inserted one. The fill cannot tell it from a deleted row. A leader remembers moves for 5 s only
and not across a transfer, so refusing every possible move would fail long fills that meet an ordinary delete.
Instead of detecting such a change, writers now delay it while the table has an unpublished column. PostgreSQL delays every write there, and key changes are rare.

## Do the tests notice a missing rule?

| Removed | Failing tests |
|---|---|
| Expanding deletes | 2 |
| Locking relaxed tables at the commit | 2 |
| New stamps for buffered rows | 3 |
| The decision in the commit | 23 |
| The guarded state of a staged key | 5 |
| Following a dropped key in the ancestor check | 1, written for it. A first version that only varied the start of the delete missed the window; it now delays the commit |
| Sparing, at the end of a job, the relations that were hidden and withdrawn but finally published | 1 |

Crashes at every stage found nothing. Pausing the gateway did: it woke after its block had been reversed and drew from its sequence, which stored the reclaimed counter again. A plain
`DROP SEQUENCE` had the same race. Sequence requests now carry a catalog version.

## A dropped column with a default

The check of buffered writes was too wide. `bench contention` drops a column that has a default while blocks insert rows, and five of them got 40001 for a value that they had never named. That is the
ordinary way to retire a column, and PostgreSQL lets those blocks commit. Exempting defaults would be wrong if the migration had copied the column, since the new row would miss the copy.
A flag on the dropped column would have to survive every constructor that copies a column, and losing it would fail unsafely. Instead the catalog has one `CopyMark`, which a block replaces when it publishes
the drop of something that it has read. A transaction that adopts a catalog with the same mark knows that nothing was copied.
