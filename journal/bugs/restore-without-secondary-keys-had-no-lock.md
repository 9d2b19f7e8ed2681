# A dump with only primary keys was restored without the lock

## Symptom

An independent model tester found it. Clients read partial tables during its restore into an empty database, and an interrupted restore could not be repeated.

## Cause

`BulkPlan.isApplicable` needed a key or an index after the rows, and a dump has its primary keys in `CREATE TABLE`.

## Fix

It needs rows. A table with a validated foreign key is still refused by the bulk path, and restored in order.

## Test

`RestoreScriptTest.interruptedRestoreOfADumpWithOnlyPrimaryKeysCanBeRepeated`.
