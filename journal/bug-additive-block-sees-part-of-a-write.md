# An additive block saw a write that its earlier statement had missed

Found by an independent model tester (check of the migration fixes).

## How it showed

A block copied addresses to a new table, and then marked all users as copied. A user who was inserted in between was marked, and had no address.

## Cause

Each statement has its own snapshot, and an additive block was never checked.

## Fix

`COMMIT` fails with 40001 if the block has created a table, its first read of a source was a query, and a later read met a newer row.

This is partial. Two fills of one block can still read different values of a row. No write is lost, but no serial order gives that result.

## Alternatives

Failing every block that meets a newer row would refuse any two fills under traffic, and a second fill that completes the first. Reading at the first snapshot would hide the block's own fills, which are stored at once. Neither was built.

## Cost

Such a block needs `LOCK TABLE` under traffic.

## Test

`CopyMigrationTest.rowThatTheCopyMissedIsNotMarkedAsCopied`. `fillsOfOneBlockReadTheSameValues` is expected to fail.
