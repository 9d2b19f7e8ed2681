# A query with an advisory lock call always gave 40001

Found by an independent model tester (clients). `SELECT pg_try_advisory_lock(id), (SELECT count(*) FROM tasks) FROM projects WHERE
id = 1` failed on an idle cluster, and kept the lock.
Another tester saw 40001 from an autocommit UPDATE with such a call that met a write conflict.

## Cause

The call disabled retries, and a scan after a read by key needs one restart.

## Fix

An acquisition is undone with its attempt, so the statement can run again.

Cost: a retried statement releases its new locks, and competes for them again.

## Test

`StatementRetryTest.restartedReadHasTheSessionEffectsOfOneExecution`, which gave 40001 before the fix.
