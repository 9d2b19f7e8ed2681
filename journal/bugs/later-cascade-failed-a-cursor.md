# Unrelated DDL failed a cursor whose block ran a cascading delete

Found by an independent model tester (connectors). After another session's `CREATE TABLE` and the block's own `DELETE`, the next
fetch gave 40001.

## Cause

The cursor expanded the delete's cascade, which it cannot even see, under its own outdated catalog version.

## Fix

A suspended query [expands nothing for its reads](rollback-undid-a-cursors-cascade.md).

## Test

`PortalTest.portalOutlastsUnrelatedDdlAndALaterCascadeOfItsBlock`, which failed before the fix.
