# Upserts with sorted keys deadlocked

Found by an independent model tester (clients and connectors). Eight clients that upserted five keys in ascending order got 40P01
in 5 of 199 transactions, and none on PostgreSQL.

## Cause

An upsert locked its conflicting rows during the statement, and its new keys only at the end.

## Fix

The free keys before a conflict are locked in the same request as that conflict, in the order of the rows.

Cost: no further round.

## Test

`UpsertLockOrderTest`, which failed before the fix.
