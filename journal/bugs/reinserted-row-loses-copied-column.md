# A row that was deleted and inserted again lost a copied column

Found by an independent model tester (schema changes).

## How it showed

After a migration had copied `name`, an open transaction deleted a row and inserted it with the same name. The migration dropped the original, both committed, and the name was NULL.

## Cause

`SchemaAdoption` compared the buffered value with the stored one, and took equal values for an update that keeps the copy.

## Fix

The comparison no longer decides for a table that the migration has read: its epoch does. See [table epochs](lock-table-copy-loses-open-insert.md).

## Cost

That of the epochs.

## Test

`MigrationLockTest.bufferedReinsertOfACopiedValueFails`.
