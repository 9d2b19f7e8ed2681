# A failed COMMIT left its block open

Found by an independent model tester (recorded histories). With the partition of an advisory lock unreachable, COMMIT gave 40001.
psycopg2 took the transaction for ended, every later statement gave 25P02, and the lock stayed held.

## Cause

The locks were confirmed before the COMMIT was dispatched, so their failure counted as that of an ordinary statement.

## Fix

Any failure of a COMMIT ends the block. A failed block without a savepoint also releases its advisory locks at once, as in
PostgreSQL.

Cost: none.

## Test

`FailedStatementTest.failedCommitEndsItsBlockAndAdvisoryLock` and `failedBlockReleasesItsAdvisoryLock`, which failed before the
fix.
