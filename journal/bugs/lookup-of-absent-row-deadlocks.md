# A lookup of an absent row deadlocked with LOCK TABLE

Found by an independent model tester (fixes of locks and migrations), in unreleased code.

## How it showed

A migration locked a table and waited for another session's row lock. That session deleted an absent row, and got 40P01 instead of `DELETE 0`.

## Cause

The fix for [skipped reinserted rows](writer-behind-lock-table-skips-row.md) made a lookup by primary key wait for a read-only table before its read.

## Fix

In a read-only table, the lookup is a plain read. Like a scan, it waits only if it finds a row to lock.

A first attempt did that during the block's `COMMIT` too. Seed 7302259 of `MigrationInterleavingTest` showed a waiter that then skipped a reinserted row.

## Cost

As in the released code, the lookup does not wait for a row that only the block has inserted.

## Test

`MigrationLockTest.lookupOfAnAbsentRowDoesNotWaitForALockedTable` and `writeThatWaitsForARowLockOfTheMigrationFindsAReinsertedRow`.
