# Any role could block all DDL, including its own removal

Found by an independent model tester.

## How it showed

A role ran `BEGIN; ALTER ROLE` on its own settings, and stayed idle. All DDL and revocations waited.

## Cause

The statement needs no privilege, and was staged in the cluster's single queue of schema changes.

## Fix

For a role that may run no DDL, the statement is checked at once and staged by the commit (`DeferredRoleChanges`). Refusing it in a block was rejected, since drivers such as psycopg put every statement in one.

A member of `pg_write_all_data` can hold the queue with `LOCK TABLE`. So a statement that removes such a role ends the role's session once it has waited for that session for 5 s (`RoleEviction`).

## Cost

The block does not see its own change in `pg_roles`, and can make at most 100. `LOCK TABLE` still delays all other DDL.

## Test

`PrivilegeChangeTest.openChangeOfTheOwnRoleDelaysNoDdl`, `changeOfTheOwnRoleIsTransactional` and `tableLockOfAWriterDoesNotBlockItsRemoval`.
