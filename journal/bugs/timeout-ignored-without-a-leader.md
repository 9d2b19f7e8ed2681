# statement_timeout was ignored while a partition had no leader

Found by an independent model tester (follow-up of leads). With two of three nodes killed, a query with a timeout of 300 ms gave
40001 after 10 s.

## Cause

A cancellation was noticed only before the next request.

## Fix

`CancellableWaits` checks every 50 ms whether the statement behind a read, a row lock request, `nextval` or the admission of a
commit is cancelled. A commit that was sent waits for its own timeout.
[A later fix](timeout-ignored-by-ddl-setval-and-advisory-locks.md) covers other waits.

The first version also checked the downgrade of unused locks, which follows the end of the body, and so gave 57014 to a statement
that nobody had cancelled. `RepeatedEvaluationTest.slowDowngradeOfAnUnusedLockDoesNotFailItsStatement` covers that.

Cost: one map entry and one promise for each such request; not measured.

## Test

`FailedStatementTest.timeoutEndsTheWaitForALeader`; its seven statements gave 40001 before the fix.
