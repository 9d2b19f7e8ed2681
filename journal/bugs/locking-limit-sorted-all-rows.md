# ORDER BY with LIMIT and FOR UPDATE kept every row

Found by an independent model tester (fixes of statements). A claim of one job among 200,000 gave 54000.

## Cause

A locking query asks its sort for 1,024 spare rows, and the sort discarded rows only for limits up to 1,024. A sequence call
anywhere in the statement also disabled the limit.

## Fix

The sort discards rows for limits up to 4,096. A statement with side effects keeps all rows only if the sort's own input may have
them, since that input must not run twice.

Cost: one step of a sort can take 8,192 rows instead of 2,048.

## Test

`LockingSortTest`, which gave 54000 before the fix.
