# A repeated ROLLBACK TO reversed nothing, and later writes vanished

Found by an independent model tester (schema changes).

## How it showed

`ROLLBACK TO` after a type change failed with 40001 while the metadata group was unreachable. A second one succeeded, and so did an `INSERT` and `COMMIT`, but the row was missing. A second tester showed it with only a minority of the nodes paused.

## Cause

`BlockChanges` shortened its history of catalogs before the reversal, so the second call found nothing to do. The block kept writing to the rewrite's copy. The commit's catalog lacked that table, and `WriteBuffer` omitted its rows.

## Fix

The history changes only after the reversal has succeeded. Independently, `WriteBuffer` omits only the tables that the transaction's own catalog has dropped, and fails for any other.

## Cost

None.

## Test

`OnlineMigrationTest.rollbackToSavepointThatFailedIsRepeatedInFull`.
