# A copy after LOCK TABLE read a snapshot from before the lock

Found by an independent model tester (schema changes).

## How it showed

Under `REPEATABLE READ`, a block ran `SET CONSTRAINTS ALL DEFERRED`, and another session inserted a row. The block then locked, copied and dropped the table, and the row was gone.

## Cause

`SET CONSTRAINTS ... DEFERRED` took the transaction's snapshot, which PostgreSQL does not. And no read of a locked table was recorded, whatever its snapshot.

## Fix

`SET CONSTRAINTS` takes no snapshot. `CopySources` records the reads of locked tables too, and skips the check only if the table has been locked without interruption since before the snapshot.

## Cost

The first read of a locked table keeps its snapshot pinned until the block ends.

## Test

`CopyMigrationTest.setConstraintsTakesNoSnapshotBeforeTheLock`, and `updateOfReplacedDataIsNotLost` with a query before the lock.
