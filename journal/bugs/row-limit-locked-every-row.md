# An Execute with a row limit locked every row

Found by an independent model tester (clients). The first of three workers that took one job with asyncpg's `fetchval` and `SKIP
LOCKED` locked all 50.

## Cause

The row limit was applied only to the finished result.

## Fix

In a block, the outermost locking clause locks no more rows than the client has asked for, and the statement is then suspended.
Later lock requests use the newest catalog version.

Cost: one lock round for each Execute. A suspended query cannot run again, so it gives 40001 if its table is replaced, or a
remaining row may have got another primary key.

## Test

`PortalTest.executeLocksOnlyTheRowsThatItReturns`, which failed before the fix.
