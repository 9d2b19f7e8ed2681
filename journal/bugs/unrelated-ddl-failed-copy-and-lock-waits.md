# Unrelated DDL failed a COPY in a block and an advisory lock wait

Found by an independent model tester (clients, and recorded histories). After another session's `CREATE TABLE`, both retried for 5
s and gave 40001. The waiter kept the lock.

## Cause

A body that could not run again was confirmed only after it had finished, with its old version, which no partition accepted any
more.

## Fix

The version is confirmed before the data or the wait, and not again. A statement that gets 40001 before it has sent a row releases the
advisory locks that it took. The rows of a COPY whose own table has changed move to the new version
by the rules for a block's buffered writes.

Cost: PostgreSQL keeps the session-level locks of a failed statement; KinDB does not after 40001, since the repeated statement would hold each twice.
The first fix released them after every error, which a model developer found by reviewing the documented differences.

## Test

`StatementRetryTest.copyInABlockOutlastsDdl`, `copyWaitsForATableLock`,
 `advisoryLockWaitOutlastsUnrelatedDdl` and
`failedStatementKeepsItsSessionLevelAdvisoryLocks`, which failed before their fixes, and `serializationFailureKeepsOnlyEarlierAdvisoryLocks`.
