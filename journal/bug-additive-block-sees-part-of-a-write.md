# An additive block saw a write that its earlier statement had missed

Found by an independent model tester (check of the migration fixes).

## How it showed

A block copied addresses to a new table, and then marked all users as copied. A user who was inserted in between was marked, and had no address.

## Cause

Each statement has its own snapshot, and an additive block was never checked.

## Fix

`COMMIT` fails with 40001 if the block has copied from a source, and then updated a row that is newer than the copy.

The first fix required a new table, and the copy to be the source's first read. A second independent model tester (fixes of locks and migrations) showed the bug again with a fill before the copy, and with an existing target table.

This is partial. Two fills or two copies of one block can still read different rows. No write is lost, but no serial order gives that result.

## Alternatives

Failing every block that meets a newer row would refuse any two fills under traffic, and a second fill that completes the first. Reading at the first snapshot would hide the block's own fills, which are stored at once. Neither was built.

## Cost

Such a block needs `LOCK TABLE` under traffic. Statements after a fill still take a certain snapshot, until one has queried the table; that was not timed.

## Test

`CopyMigrationTest.rowThatTheCopyMissedIsNotMarkedAsCopied`. `fillsOfOneBlockReadTheSameValues` and `copiesOfOneBlockReadTheSameRows` are expected to fail.
