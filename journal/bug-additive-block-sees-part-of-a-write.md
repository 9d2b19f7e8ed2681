# An additive block saw a write that its earlier statement had missed

Found by an independent model tester (check of the migration fixes).

## How it showed

A block copied addresses to a new table, and then marked all users as copied. A user who was inserted in between was marked, and had no address.

## Cause

Each statement has its own snapshot, and an additive block was never checked.

## Fix

`COMMIT` fails with 40001 if the block has copied from a source, and then updated a row that is newer than the copy.

The first fix required a new table, and the copy to be the source's first read. A second independent model tester (fixes of locks and migrations) showed the bug again with a fill before the copy, and with an existing target table.

A copy that inserts no row counts too.

`COMMIT` also compares the inputs of two fills, or two copies, of one table at their snapshots (`Derivations`), and fails with 40001 if they differ.
Only the last statement for each destination counts, so the batches of one fill, and a fill of the rows that an earlier one missed, are never compared.
On PostgreSQL 15 the writer waits in all three schedules (two fills, two copies, two tables), so each result there is serial.

## Still open

No write is lost in these cases, but no serial order gives their result:

- A row that is inserted between two fills gets only the second, and a transaction can reach the fill of one table and not that of another. A refusal would fail every such migration under inserts,
  which release 0.2.0 documents as online, with the missed rows. Repeating the first fill at `COMMIT` was not tried: it is wrong if the fill is not idempotent, or if a later statement has read it.
- The comparison omits earlier batches, statements by key that have no certain snapshot, a fill beside a copy, a rewritten table, and a snapshot whose node has restarted.

## Failed attempt: one snapshot for each table

061bf532 made later statements read a table at the snapshot of the block's first read, merged with the block's own fills. It passed 40,000 interleavings, after three corrections
for deleted rows, changed primary keys and empty copies. An independent model tester then found four regressions, so it was undone:

- **Lost data.** One statement read two snapshots. After a fill of `projects`, a cleanup of tasks without a project deleted the valid tasks of new projects.
- A batched fill never ended. Its query found a new row through an index, and its update did not see that row.
- A fill, `LOCK TABLE` and a second fill always got 40001 under traffic if the block had run a query.
- The restart of any node failed a batched fill at `COMMIT`.

A second fill is meant to see the rows that the first one missed, so hiding them is wrong for ordinary migrations.
Failing every block that meets a newer row would refuse any two fills under traffic, and locking the table would end online migrations.

## Cost

Such a block needs `LOCK TABLE` under traffic, or one statement for its related columns. For each compared pair, one node reads the table twice at `COMMIT`.
Two copies also fail for a row that their conditions exclude. Statements after a fill still take a certain snapshot, until one has queried the table; that was not timed.

## Test

`CopyMigrationTest.rowThatTheCopyMissedIsNotMarkedAsCopied`. `orphanCleanupAfterAFillKeepsTheChildOfANewParent` and `laterBatchOfAFillReachesAnInsertedRow` fail with the failed attempt.
`fillsOfOneBlockReadTheSameValues` and `copiesOfOneBlockReadTheSameRows` cover the comparison.
`fillsOfOneBlockReachTheSameRows` and `fillsOfTwoTablesSeeAllOrNoneOfATransaction` are expected to fail.
