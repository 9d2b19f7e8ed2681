# A copy that found no row was not checked

Found by an independent model tester (schema changes).

## How it showed

A block renamed an empty table, copied its zero rows and dropped it. A row that another session inserted after the copy was lost. The same happened after an export with `SELECT`.

## Cause

`TransactionSchema` reported no copy source unless the block had written a row.

## Fix

That condition is deleted: every read of a table that the block has named counts. See [the rule for concurrent writers](type-change-overwrites-concurrent-writes.md).

## Cost

Such blocks get 40001 after a concurrent write.

## Test

`CopyMigrationTest.updateOfReplacedDataIsNotLost`, with an empty fill and with an export.
