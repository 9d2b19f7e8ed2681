# A dropped role kept reading on an isolated node

Found by an independent model tester.

## How it showed

A transaction under `retain_catalog` read pinned rows and `pg_stat_activity` after another node had acknowledged `DROP ROLE`.

## Cause

A revocation shows through the catalog fence, which a retained catalog does not pass.

## Fix

`SessionBlock` confirms the node's newest catalog before each such statement of a role.

## Cost

One request for each statement, and none with the cluster's password.

## Test

`PrivilegeChangeTest.isolatedNodeServesNoRetainedCatalogOfADroppedRole`.
