# A function's late first read of an altered table gave 40001 at every attempt

Found by an independent model tester.

## How it showed

A block altered a table, and fetched a cursor whose function read that table for the last row only. It failed without any other session.

## Cause

The function's query took the table lock, which publishes a catalog version. That restarts the calling statement, which had already sent rows.

## Fix

The calling statement takes the lock before it starts, as [for a STABLE function](stable-function-skipped-migration-lock.md).

## Cost

None beyond that fix's.

## Test

`TableLockRuleTest.functionThatReadsLateNeedsNoRestart`.
