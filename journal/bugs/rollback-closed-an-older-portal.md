# ROLLBACK TO closed a portal that was bound before its savepoint

Found by a model. If a query had `FOR UPDATE` in a scalar subquery, or called `nextval`, and its first Execute was inside a savepoint,
the Execute after `ROLLBACK TO` gave 34000. PostgreSQL continues it.

## Cause

Only an outermost locking clause waited for the client's demand. Any other query with effects ran ahead, and was closed so that it would not return rows whose
locks the rollback had released.

## Fix

Under a row limit, a locking subquery in the select list or `WHERE` runs for one row at a time, and the statement pauses when the client has its rows.
In the select list, it is evaluated after the sort. Other plans report each lock request to their portal, which gives 0A000 only if a rollback releases such locks while rows are unsent.

Rejected: continuing those portals, since the client would take unlocked rows for locked.

Cost: one round trip for each row of such a query.

## Test

`PortalTest.lockingPortalOutlastsARollbackToASavepointAfterItsBind` and the other tests that use `rollbackFirstExecute`. They failed before the fix.
