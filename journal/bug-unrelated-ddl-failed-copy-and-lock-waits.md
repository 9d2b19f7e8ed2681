# Unrelated DDL failed a COPY in a block and an advisory lock wait

Found by an independent model tester (clients, and recorded histories). After another session's `CREATE TABLE`, both retried for 5
s and gave 40001. The waiter kept the lock.

## Cause

A body that could not run again was confirmed only after it had finished, with its old version, which no partition accepted any
more.

## Fix

The version is confirmed before the data or the wait, and not again. A statement that fails before it has sent a row releases the
advisory locks that it took. The rows of a COPY whose own table has changed move to the new version
by the rules for a block's buffered writes.

Cost: PostgreSQL keeps the session-level locks of a failed statement; KinDB now does not.

## Test

`StatementRetryTest.copyInABlockOutlastsDdl`, `copyWaitsForATableLock`,
 `advisoryLockWaitOutlastsUnrelatedDdl` and
`failedStatementKeepsOnlyEarlierAdvisoryLocks`, which failed before the fix.
