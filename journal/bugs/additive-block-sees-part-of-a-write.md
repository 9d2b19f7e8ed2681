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

## Second fix: replay the fills at one snapshot

The comparison let a row that is inserted between two fills get only the second, and a transaction reach the fill of one table and not that of another. It also omitted earlier batches and lost snapshots,
and refused blocks that release 0.2.0 documents as online.

The block now keeps the expressions, parameters and settings of each fill that reads only its target row. If those are its only reads of altered tables, it evaluates all of them again, at the last fill's snapshot,
for the rows that other sessions have written since the first (`FillReplay`). It starts from the columns' initial values, so a fill need not be idempotent. No statement reads an older snapshot, as in the failed attempt below.

The first version gave up if the table had buffered rows. The interleaving test found that a lock wait of 2 s is enough for that, and that such a fill reads the newest version of the awaited row. It now causes a replay at a new snapshot, even as the only fill.
[Later regressions](fill-replay-ran-under-a-later-catalog.md) narrowed its conditions, and [others](fill-replay-ran-inside-a-block.md) restricted it to `COMMIT`.

## Still open

No write is lost in any other block, but no serial order need give its result. The comparison remains for it, with its gaps: inserted rows, other tables, earlier batches, copies by key, a fill beside a copy, a rewritten table, and a lost snapshot.

- After a query or `RETURNING`, the client has values of an earlier snapshot. If a write falls between two such reads, only a wait or a refusal gives a serial order, and 0.2.0 promises that neither happens.
- A fill with a join or a subquery depends on other rows. Its replay for the written rows alone would be wrong: with `row_number()`, a new row would get the number of an old one. A replay of all rows was not tried.
- The rows of a copy or of an ordinary `UPDATE` are in the write buffer, where later statements may have changed them. Their replay was not tried, nor that of volatile fills, which would rewrite every such row.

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

A replay reads the ranges and keys of the fills once more, from one node, and gives 40001 if a concurrently written row cannot be filled. It locks the rows that it cannot store at once. Its time on a large table was not measured.

A block without a replay needs `LOCK TABLE` under traffic, or one statement for its related columns. For each compared pair, one node reads the table twice at `COMMIT`.
Two copies also fail for a row that their conditions exclude. Statements after a fill still take a certain snapshot, until one has queried the table; that was not timed.

## Test

`CopyMigrationTest.rowThatTheCopyMissedIsNotMarkedAsCopied`. `orphanCleanupAfterAFillKeepsTheChildOfANewParent` and `laterBatchOfAFillReachesAnInsertedRow` fail with the failed attempt.
`fillsOfOneBlockReadTheSameValues` and `copiesOfOneBlockReadTheSameRows` cover the comparison.
`fillsOfOneBlockReachTheSameRows`, `fillsOfTwoTablesSeeAllOrNoneOfATransaction`, `FillReplayTest` and `MigrationInterleavingTest.blockWithSeveralFillsHasASerialOrder` cover the replay.
`fillsWithAJoinReachTheSameRows` and `fillAndCopyReadTheSameValues` are expected to fail.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
