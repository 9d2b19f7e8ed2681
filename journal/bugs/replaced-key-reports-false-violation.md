# Replacing a foreign key gave a false 23503 under deletes

Found by an independent model tester (schema changes).

## How it showed

A block wrote a table, dropped its `CASCADE` key and added it again. With concurrent deletes of parents, the addition failed with 23503.

## Cause

The old key still acts for other sessions. `BlockWorker` validated one snapshot, and took the doomed children of a running cascade for orphans.

## Fix

A row without a parent is confirmed in the newest state, after its parent's cascade has passed it (`OrphanSearch.confirmOrphans`). If the block itself has changed that row, the cascade waits for the block, which therefore gets 40001.

## Cost

The validation waits for such cascades.

## Test

`MigrationConstraintTest.replacedKeyIsValidatedBesideCascades`.
