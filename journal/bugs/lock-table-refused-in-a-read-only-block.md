# LOCK TABLE gave 25006 in a READ ONLY block

Found by an independent model tester (core).

## How it showed

PostgreSQL allows the statement there.

## Cause

It runs as a schema change, and all of those were refused.

## Fix

It is exempt. It still needs the privilege to write, and is refused under `retain_catalog`, whose transaction cannot follow a new version.

## Cost

None.

## Test

`MigrationLockTest.readOnlyBlockCanLockATable`.
