# Changing a serial column to an identity issued ids twice

Found by an independent model tester (schema changes).

## How it showed

A block replaced a column's sequence and set the new one to `max(id)`. Another session then inserted a row, and after the commit the new sequence issued its id again.

## Cause

The block dropped no table or column, so `COMMIT` did not look for concurrent writes.

## Fix

Changing a default or an identity, or dropping a sequence, is not [additive](bug-type-change-overwrites-concurrent-writes.md). Replacing the sequence that a column owns counts as a read of its table, since the new counter may come from the old one.

## Cost

Under traffic, such a block needs `LOCK TABLE`.

## Test

`CopyMigrationTest.replacedSequenceDoesNotRepeatAnId`.
