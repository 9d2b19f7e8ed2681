# An additive block saw a write that its earlier statement had missed

Found by an independent model tester (check of the migration fixes).

## How it showed

A block copied addresses to a new table, and then marked all users as copied. A user who was inserted in between was marked, and had no address.

## Cause

Each statement has its own snapshot, and an additive block was never checked.

## Failed attempts

Two fixes made `COMMIT` fail if the block had copied a table and then updated a row that was newer than the copy. A second independent model tester (fixes of locks and migrations) broke the first with a fill before the copy. The second missed two fills, two copies, and a copy that inserts nothing.

Failing every block that meets a newer row would refuse any two fills under traffic. It was not built.

## Fix

Later statements read the table at the snapshot of its first read, which was already pinned (`SourceReader`). That snapshot lacks the block's own fills, so each row takes its added columns from its current version. A locking `UPDATE` of added columns computes from the same row, and writes onto the newest version. The earlier condition is deleted.

Some reads cannot use that snapshot: after `LOCK TABLE` or a rewrite, through an index that it lacks, or when the pin is lost. `SourceHistory` then has `COMMIT` check the table, unless the later statements write all columns and tables that the earlier ones wrote. That exception keeps a second fill under `LOCK TABLE` that completes the first. It does not compare the two statements' expressions.

The first version failed at least eight of 5,000 interleavings. A row that a locking `UPDATE` had found deleted returned unfilled (seed 1368). And a fill missed a row whose primary key had changed before the column was added (seed 2149); `COMMIT` now looks for its lineage, whose 24 bits can also match by chance. Seed 9311 then showed a copy after `LOCK TABLE` that passed as the repetition of an empty one.

## Still open

A concurrent transaction of several rows can be seen in part. No write is lost.

- Each table has its own first snapshot. One snapshot for the block would hide writes that were acknowledged before the second table's DDL, and fail `SET NOT NULL` after a fill.
- A deleted row loses its filled values, so later statements omit it, although they miss the deleter's other writes.
- A later fill of a foreign key reads the newest value of a reference whose old parent is deleted. With the old value, such a fill got 40001 under the mix.
- A locking `UPDATE` that is itself the first read follows the rows that change during its run, but misses inserted ones.

Checking these blocks would fail every migration of two tables under traffic.

## Cost

Later statements read each row twice. They no longer fill the rows that were inserted after the first read, unless the block locks the table. [Migrations](../docs/migrations.md#copying-data-and-dropping-the-original) lists the additive blocks that get 40001.

## Test

`CopyMigrationTest.fillsOfOneBlockReadTheSameValues`, `copiesOfOneBlockReadTheSameRows`, `rowThatTheCopyMissedIsNotMarkedAsCopied` and `MigrationInterleavingTest.blocksWithRepeatedReadsHaveASerialOrder`. `fillsOfTwoTablesSeeAllOrNoneOfATransaction` is expected to fail.
