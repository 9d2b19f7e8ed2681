# A statement committed after its advisory lock had passed on

Listed by a model's review of the docs and the journal. A node that was paused beyond the dead-node timeout lost its locks,
resumed, and committed a statement that was already running.

## Cause

A session confirmed its locks only before each statement.

## Fix

Replacing the holder of a dead node changes the key stamp of the lock's row, and each commit of a session with advisory locks
requires the stamps that it has seen. The row's version would also change with every other key of the same hash. DDL outside a
block has no commit, and is not covered.

Cost: the partition of each held lock takes part in the session's commits.

## Test

`AdvisoryLockTest.runningWriteCommitsOnlyIfItsOwnLockWasNotTaken`, in which the write committed before the fix.
