# An import assumed one replica identity for each table

## Symptom

An independent model tester found it. It was a lead from reading the code: `REPLICA IDENTITY USING INDEX` can move to another index without a change of the compared facts. On 0.4.0, a transaction that updated a row by the old index and deleted another by the new one lost the update, and `finish` succeeded.

## Cause

`EditedRows` looks up all old rows of a table in one batch by the same columns.

## Fix

A Relation message with other identity columns ends the batch. A new fact would have stopped the running imports of 0.4.0.

## Test

`ImportTest.followsAChangeOfTheReplicaIdentityIndex`.
