# A dump cleared references without their timestamp triggers

## Symptom

A model found it by reading the code. A row whose `SET NULL` was pending at the snapshot was dumped with NULL and its old `updated_at`, which no state of the cluster has.

## Cause

`PendingDeletes.applyActions` knew only the nulled columns.

## Fix

`kindb.set_null_timestamps` lists the columns that the step assigns, from the same method as the step, and the dump writes its own time into them.

## Test

`DumpTest.runsTheTimestampTriggersOfTheReferencesThatItClears`.
