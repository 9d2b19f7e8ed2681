# A revoked role read system relations

Found by an independent model tester (fixes of statements). A node that had been paused during a REVOKE answered the role's
queries of `kindb.nodes` and four other relations, including the text of later DDL.

## Cause

A statement confirmed its catalog only if its plan used it. These plans do not, but the privilege check does.

## Fix

`Frame.readClusterState` confirms the catalog before a role reads any system relation or calls `pg_blocking_pids`.

Cost: one request for such a statement. On a node that reaches no partition, only the cluster's password can read `kindb.nodes`. A
statement that reads nothing, such as `SELECT 1`, still needs no request.

## Test

`StaleCatalogTest.revokedRoleCannotReadClusterState`, whose six cases failed before the fix.
