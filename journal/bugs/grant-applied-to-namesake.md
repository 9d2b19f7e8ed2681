# A role read a table on which it never had a privilege

Found by an independent model tester.

## How it showed

A table was renamed, and a view with its former name was granted. A running statement's function, or a transaction under `retain_catalog`, then read the table.

## Cause

A grant holds a name. The plan took that name from its own catalog, and the session looked it up in the newest. The system views had the opposite mistake: they took privileges from the statement's catalog, and so kept revoked ones.

## Fix

`GrantRenames` follows the relation by its OID from the plan's catalog to the newest, where all privileges are now tested. Grants still store names, so no format changes.

## Cost

A role with single grants gets 40001 when an older snapshot reads a relation that has been dropped.

## Test

`PrivilegeChangeTest`: the tests of namesakes, and `retainedCatalogKeepsNoRevokedAttribute`.
