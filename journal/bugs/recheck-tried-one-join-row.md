# The recheck of an UPDATE with a join tried only one join row

Found by an independent model tester (the core). After a lock wait, `UPDATE accounts ... FROM quotas WHERE used < quota` changed
no row, although another quota matched both before and after the wait.

## Cause

The join was reduced to one row for each target before the lock.

## Fix

`TargetRows` keeps the other join rows of a batch, and rechecks them if the first no longer qualifies.

Cost: none for a target that has not changed.

## Test

`RepeatedEvaluationTest.recheckTriesEachJoinRowOfItsTarget`, which failed before the fix.
