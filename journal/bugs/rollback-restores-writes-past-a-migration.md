# ROLLBACK TO restored a delete under a foreign key that was added since

Found by an independent model tester (core).

## How it showed

A transaction deleted a row, set a savepoint and inserted the key again. Another session added a `CASCADE` key. After one more statement and `ROLLBACK TO`, the commit cascaded along that key.

## Cause

A transaction compared a new catalog version with the net effect of its writes, which a rollback changes.

## Fix

`SchemaAdoption` considers every change in the buffer.

## Cost

A transaction gets 40001 even if the affected write is replaced and never restored.

## Test

`MigrationLockTest.deleteThatARollbackRestoresDoesNotFollowANewKey`.
