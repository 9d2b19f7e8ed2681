# Any role could block all DDL, including its own removal

Found by an independent model tester.

## How it showed

A role ran `BEGIN; ALTER ROLE` on its own settings, and stayed idle. All DDL and revocations waited.

## Cause

The statement needs no privilege, and was staged in the cluster's single queue of schema changes.

## Fix

For a role that may run no DDL, the statement is checked at once and staged by the commit (`DeferredRoleChanges`). Refusing it in a block was rejected, since drivers such as psycopg put every statement in one.

## Cost

The block does not see its own change in `pg_roles`, and can make at most 100. A member of `pg_write_all_data` can still hold the queue with `LOCK TABLE`.

## Test

`PrivilegeChangeTest.openChangeOfTheOwnRoleDelaysNoDdl` and `changeOfTheOwnRoleIsTransactional`. `tableLockOfAWriterDelaysNoRevocation` is expected to fail.
