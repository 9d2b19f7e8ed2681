# Repeating an online backfill under a late lock

## Problem

`ADD COLUMN`, `UPDATE`, `SET NOT NULL` on a busy table [failed its first attempt](../bugs/online-backfill-failed-every-attempt.md), and Flyway, Rails and Alembic do not retry. With an `updated_at` trigger, 0.4.0 had locked the table and succeeded.
These tools send one statement at a time, so the backfill cannot know that a lock will follow.

## Options

| Option | Verdict |
|---|---|
| Lock at every backfill, or at every one with a trigger | The first recipe would not be online |
| Lock if the table is small | A large one still fails, and the rule would depend on a size |
| Order the missed writes after the block | An update of a column that the block then drops has no such order |
| Reset the column, and run the `UPDATE` again | Two passes of writes under the lock, and the reset violates a `NOT NULL` that the block has added since |
| **Run the `UPDATE` again on rows that are decoded as they were before it** | Chosen |

An earlier entry rejected a repetition, since the row count and `RETURNING` have been sent, and a second evaluation can differ. Only `RETURNING` is an obstacle: any other read of the values locks the table first, so nobody has seen them.
The row count already included rows that were deleted before the commit.

[The replay that 0.4.0 removed](migration-table-locks.md) ran at `COMMIT`, without a lock, after any number of reads and backfills. This one runs once, under the lock, before the block's second access.

## What the second run needs

| Hazard | Rule |
|---|---|
| `WHERE new_column IS NULL`, or `SET published_at = updated_at`, reads the first run's result | The plan's `RowCodec` returns the initial values. It scans no index on those columns, and sends no projection to the partitions |
| Later DDL or `SET` changes the statement's meaning | The plan, parameters and settings are those of the first run |
| The block has since written a table that the `UPDATE` reads | Its reads see only the earlier statements, as a cursor's do |
| A row matches no longer | A second scan resets the rows that lack the run's stamp |
| A batch has replaced a concurrent version | It uses another stamp, so the row still counts as changed. That replaced a flag for the whole table |
| The run fails halfway, or `ROLLBACK TO` undoes its buffered rows but not its batches | The block gets 40001 from then on |
| `SET NOT NULL` succeeds without a missed insert, and should stay online | It locks only after a violation, and is reversed and run again |

If the `UPDATE` reads no other relation, each value depends on its row alone, so only changed rows are written. `BackfillRepetitionTest` compares both paths with a block that has no concurrent write.

## Writers that read the timestamps

A client that updated a task and then listed the newest ones waited for the block while it held a row lock. Beside three migrations, 5 of its 338 transactions got 40P01 and 3 got 40001.
Such a transaction now precedes the block, whose `COMMIT` locks and repeats. Doing that for every reader of a timestamp was rejected: one `RETURNING updated_at` would then stop all writers, instead of itself.

## Cost

Three nodes and their clients shared three CPUs of a loaded machine, with 24 partitions and 54,400 tasks, during the mix at 200 requests a second. Each figure is from one run.

| | Backfill | `SET NOT NULL`, with its failed validation, the lock and the repetition |
|---|---|---|
| No trigger, `UPDATE` of the row's own values | 1.4 s | 0.9 s |
| No trigger, `UPDATE ... FROM projects` | 1.7 s | 1.7 s |
| Indexed timestamp trigger, own values | 2.7 s | 1.8 s |
| Indexed timestamp trigger, `FROM projects` | 3.0 s | 3.4 s |

The slowest request of the mix took 1.7 s without the trigger, and 3.8 s with it. Writers wait from the lock until the commit, so a join's backfill pauses them about as long as under `LOCK TABLE`.

## Evidence

With the final rules and the indexed trigger, Flyway, ActiveRecord and Alembic each added a column, filled it, made it `NOT NULL` and gave it a default, at their first attempt.
None of the mix's 13,944 requests was retried or wrong. Six more clients incremented tasks in transactions, five of which also read the timestamps: all 1,846 succeeded, and no increment was lost.
The slowest took 6.5 s, with three simulations on the same CPUs. Such a client can claim the timestamps between `ADD COLUMN` and the `UPDATE`, which then runs under the lock from its start.

`MigrationInterleavingTest` passed 20,000 seeds of the generator with related tables and functions, from seed 9,000,000, and 5,000 of each of the other three.
Those runs preceded the fix for stable functions. No generated writer reads a timestamp through one.

## Not solved

A backfill with `RETURNING` still needs a second attempt (`backfillWithReturningSucceedsAtItsFirstAttempt`). Locking at once would fix it, but would stop the writers of each such migration that needs no lock.
