# One allowlist decides what a migration locks

## Problem

Independent model testers found eight ways in which a block lost an acknowledged write, or let a delete cascade through a key that it had dropped. All needed no fault.

| Decision | Made by | What it missed |
|---|---|---|
| May a backfill stay online? | A list of dangerous changes | Replaced functions, the default of a new column, dropped keys |
| Which statement takes the lock? | The altered tables that its plan names | Functions, and reads of other tables, which PostgreSQL's lock also orders |
| Which tables are hidden between the rows and their schema? | Another list of dangerous changes, for written tables only | Triggers, and every table that the block had not written |

## Rule

`AdditiveChanges` removes the allowed additions from a table's new definition and compares the rest as a record, so a new component is dangerous until somebody allows it. The catalog objects are an exhaustive switch.
The commit locks every table that fails that comparison. The backfill's rule also tolerates relaxations, such as a dropped index, since a write that succeeded keeps its result.

## Reads after DDL

| Option | Result |
|---|---|
| Lock the altered tables at any read | Chosen, with the next row as its exception. Alone, it would lock at Alembic's `UPDATE alembic_version`, and all later revisions of that transaction would build their indexes under the lock |
| Lock the table that is read instead | Also serializable, by two-phase locking, but it stops writers that PostgreSQL does not. Chosen for the update of one table without foreign keys, and after an online backfill, where the altered table cannot be locked any more without a 40001 |
| Record the read, and verify it at a later lock | Gives 40001 where PostgreSQL waits |
| After a backfill, run later statements at its snapshot | No lock and no scan, but a statement would miss acknowledged writes (I6). Not built |

After a backfill, the block is consistent if either side is unchanged: what it reads now, or what the backfill read. It tries both, so a busy table on one side alone fails nothing.

## Between the rows and the schema

| Option | Result |
|---|---|
| Hide the written tables until the old version is closed | Needs no allowlist. But a client also learns of the commit through a foreign key or a stream, and a block that creates a table would pause a busy table for one row |
| Lock every changed table | Pauses the readers of each online migration that writes a version row |
| Lock the redefined tables, and list the other changed elements in the catalog | Chosen. Only the statements that could notice them wait |

`*` can still lack a new column until `COMMIT` returns. Making it wait would pause every query of an ORM during each online migration.

Two guesses were wrong. The lock at the commit seemed free for open transactions, but [failed them](../bugs/commit-lock-failed-open-transactions.md).
And a block began its commit with the locking version, where an unavailable partition [kept it](../bugs/commit-in-an-outage-blocked-readers.md). It now first publishes a version without changes.

## Write pauses

Three nodes shared four CPUs of a loaded machine, with 12 partitions and 10,000 tasks. One client updated tasks in blocks, and one read them. Each figure is the median, over ten migrations, of the slowest request during the block, in three alternating runs.
No request failed. The figures precede the version without changes, which lengthens each block by one rollout, and with it the pause of a table that is locked already.

| Block | Write, 0.4.0 | Write, now | Read, 0.4.0 | Read, now |
|---|---|---|---|---|
| `ADD COLUMN`, insert of a version row | 7, 13, 13 ms | 6, 10, 11 ms | 6, 6, 6 ms | 5, 5, 5 ms |
| `ADD COLUMN`, backfill, update of a version row | 12, 27, 40 ms | 24, 25, 18 ms | 9, 14, 17 ms | 17, 18, 15 ms |
| `SET DEFAULT`, insert of a version row | 7, 9, 9 ms | 21, 24, 24 ms | 5, 6, 3 ms | 18, 18, 21 ms |
| `ADD COLUMN`, query of another table | 6, 10, 20 ms | 59, 60, 60 ms | 4, 7, 4 ms | 15, 16, 14 ms |
| `ADD COLUMN`, `DROP DEFAULT`, backfill | 14, 27, 30 ms | 204, 212, 211 ms | 10, 18, 16 ms | 21, 23, 21 ms |

The slowest write of all runs took 389 ms, in the last block, whose pause is its backfill and grows with the table.

Alembic and ActiveRecord each added and filled a column, indexed it, changed its default and dropped it, during the mix at 200 requests a second on 21,644 rows. None of 9,942 requests was retried or wrong, nor any of 9,836 in the tenant layout.

## Evidence

`MigrationInterleavingTest` has a third generator, with unaltered tables, functions, triggers, deletes, and writers that start between the decision and the publication. On 0.4.0, 10 of its first 200 seeds have no serial order.
With the rule, 20,000 new seeds passed, and 10,000 of each older generator.

## Not solved

A backfill that fires an `updated_at` trigger is still an ordinary `UPDATE`. Its batches would show the new timestamps before the commit, and no rollback could restore the old ones.
Deriving the timestamp from a row's backfill stamp at read time would work only for a column without an index, and would leave one entry in the catalog for each migration, for good. [Another design](backfill-timestamps.md) was built later.
