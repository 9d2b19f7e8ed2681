# A copy beside an open delete gave 23503

Found by an independent model tester (core).

## How it showed

A block created a table with a foreign key, and filled it from the referenced table. Another session committed the delete of a copied row, or of its ancestor.

## Cause

PostgreSQL's `CREATE TABLE` waits for that session. Here the copy read the row first, and its check then found it gone.

## Fix

The insert gives 40001 if all its parents existed at the block's first read of their table (`MissingParentCheck`).
Under a deferred key, `COMMIT` and `SET CONSTRAINTS` apply that rule to the buffered rows, if one of them lacks its parent now. A violation by the block's own delete stays 23503.

## Cost

The block must be retried, or begin with `LOCK TABLE`.

## Test

`CopyMigrationTest.copyOfARowThatIsBeingDeletedCanBeRetried`, `copyUnderADeferredKeyCanBeRetried` and `deleteByTheCopyingBlockViolatesADeferredKey`.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
