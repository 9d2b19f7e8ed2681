# A deadlock of an advisory lock with DDL was not detected

Found by an independent model tester (fixes of statements). A block with DDL or `LOCK TABLE` waited for the advisory lock of a
session that waited for that block.

## Cause

Waits for a schema change were not edges of the deadlock search.

## Fix

`LockRegistry` records them, and a session reports them from cluster version 4 on. The cluster runs one schema change at a time,
so a block that has one knows that it is the blocker. Other sessions do not, so a cycle remains undetected if that block waits for
a row lock in it.

Cost: one wire field.

## Test

`AdvisoryLockTest.deadlockWithAWaitForASchemaChangeFailsItsBlock`, which failed before the fix.
`deadlockOfAnAdvisoryLockASchemaChangeAndARowLockIsDetected` is expected to fail.
