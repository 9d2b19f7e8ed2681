# A restore loaded orphans past a NOT VALID foreign key

## Symptom

An independent model tester found it. A script created its tables, added a `NOT VALID` foreign key or check, and then copied a row that violates it. `kindb restore` into an empty database succeeded with that row. In 0.4.0 that needed an index or a key after the rows; since every restore of a dump takes the lock, it did not.

## Cause

The bulk path counts its rows as older than the `NOT VALID` constraints, as they are in a generated dump. `BulkPlan` did not check that order.

## Fix

A script with a `COPY` after a `NOT VALID` constraint runs in its own order.

Cost: such a script does not get the bulk path or its lock. `kindb dump` and pg_dump write those constraints after the rows.

## Test

`RestoreScriptTest.notValidConstraintAppliesToTheRowsThatFollowIt`.
