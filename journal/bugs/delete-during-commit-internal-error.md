# A delete during the commit of a migration failed with XX000

Found by an independent model tester (schema changes).

## How it showed

A block updated a table and dropped its referencing column. A delete of a parent during that `COMMIT` failed with a `NullPointerException`.

## Cause

The block's rows commit before its schema, with NULL in the dropped column but its old stamp. So the old entry still confirmed, and `RemovedKeyCheck` derived the parent's key from that NULL.

## Fix

`RemovedKeyCheck` takes the key from the parent's row, since the change "Apply actions and locks only to the row that was meant". The delete waits for the suspended key.

## Cost

None.

## Test

`MigrationConstraintTest.deleteDuringTheDropOfAReferencingColumnWaits`.
