# A revoked role terminated a session

Found by an independent model tester (follow-up of leads). `pg_terminate_backend` succeeded after `REVOKE pg_signal_backend` if
the target's node had missed the REVOKE.

## Cause

Only the target's node checks the privilege, and it read its own unconfirmed catalog.

## Fix

The sender confirms its catalog before the call, and the target's node before it checks another role's privilege. The message is
unchanged.

Cost: up to two requests for each signal, so the functions need one available partition. A protocol cancel request needs none.

## Test

`StaleCatalogTest.revokedRoleCannotTerminateASession`, which failed before the fix with the sender on either node.
