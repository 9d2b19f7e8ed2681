# After ROLLBACK TO, a cursor returned rows that its block had deleted

Found by an independent model tester (connectors). A block deleted a parent, declared a cursor, and fetched inside a savepoint.
After `ROLLBACK TO`, the cursor returned children of that parent.

## Cause

A cascade was expanded into the write buffer when a scan first needed it. For a suspended query, that could be after a later
savepoint. The rollback undid the expansion, although the delete stayed and the scan was open.

## Fix

Before a query is first suspended, it expands the pending cascades that reach any table of its plan. Afterwards its reads expand nothing.

Cost: a cursor or portal expands such a cascade, and locks its rows, even if it is closed before it reads that table.

## Test

`PortalTest.portalKeepsAnEarlierCascadeAcrossARollbackToASavepoint`, which failed before the fix.
