# Changing a serial column to an identity issued ids twice

Found by an independent model tester (schema changes).

## How it showed

A block replaced a column's sequence and set the new one to `max(id)`. Another session then inserted a row, and after the commit the new sequence issued its id again.

## Cause

The block dropped no table or column, so `COMMIT` did not look for concurrent writes.

## Fix

A statement after which a column no longer draws from its sequence locks the table, as in PostgreSQL (`SequenceReferences.lockDetachedTables`).

Two earlier attempts relied on [the check at `COMMIT`](type-change-overwrites-concurrent-writes.md). A second tester passed both with blocks that take the counter from the old sequence, and never read the table.

## Cost

The table's writers wait until such a block ends, and its later `UPDATE` statements are no fills.

## Test

`CopyMigrationTest.replacedSequenceDoesNotRepeatAnId`.
