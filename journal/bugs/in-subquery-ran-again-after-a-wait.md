# IN ran its subquery again after a lock wait

Found by an independent model tester (queries). `UPDATE ... WHERE id IN (SELECT ... ORDER BY random() LIMIT 20)` changed 0 to 3
rows.

## Cause

The key lookup and the recheck of a changed row each had their own run of the subquery.

## Fix

Both use one `ValueSet`.

Cost: none measured.

## Test

`RepeatedEvaluationTest.recheckAfterALockWaitUsesTheRowsOfTheFirstRun`, which failed before the fix.
