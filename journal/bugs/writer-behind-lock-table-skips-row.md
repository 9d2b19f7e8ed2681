# A write that waited for LOCK TABLE skipped a reinserted row

Found by the seed 201152 of `MigrationInterleavingTest`, in unreleased code.

## How it showed

A block locked a table, deleted its rows and inserted them again. A `DELETE` that had waited for the block reported 0 rows, where PostgreSQL deletes the new row.

## Cause

The statement looked its row up before it waited for the table. It then skipped the new row as a replacement, which is right only after a wait for a row lock.

## Fix

A statement waits for a read-only table before it locks a row (`TransactionState.checkLockable`).

## Cost

`SELECT ... FOR UPDATE` also waits for a locked, truncated or rewritten table.

## Test

`MigrationLockTest.writeThatWaitsForALockedTableFindsAReinsertedRow`.
