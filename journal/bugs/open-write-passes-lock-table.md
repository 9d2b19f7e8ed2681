# A write that was uncommitted at LOCK TABLE escaped the migration

Found by an independent model tester (schema changes).

## How it showed

A transaction inserted 7 dollars and stayed open. A migration locked the table, multiplied the column by 100 and renamed it to `cents`. The insert then committed 7 cents.

## Cause

Nothing in the catalog recorded that the table had been locked and read, so the buffered row passed into the new schema.

## Fix

The block raises the table's epoch, and the open transaction gets 40001. See [table epochs](lock-table-copy-loses-open-insert.md).

## Cost

That of the epochs.

## Test

`MigrationLockTest.insertThatIsBufferedAtTheLockFailsIfTheTableIsRead`.
