# A deadlock of an advisory lock with DDL was not detected

Found by an independent model tester (fixes of statements). A block with DDL or `LOCK TABLE` waited for the advisory lock of a
session that waited for that block.

## Cause

Waits for a schema change were not edges of the deadlock search.

## Fix

`LockRegistry` records them. For such a waiter it asks the metadata leader for the request id of the running job, and that request's event loop for its session.
`pg_blocking_pids` names that session too.

A first fix only reported that a session waits for a schema change, and relied on the block to know that it was the blocker. It missed a cycle in which that block waits for a row lock.

Cost: one request of cluster version 4, and two calls for each waiter that a search visits.

## Test

`AdvisoryLockTest.deadlockWithAWaitForASchemaChangeFailsItsBlock` and `deadlockOfAnAdvisoryLockASchemaChangeAndARowLockIsDetected`.
