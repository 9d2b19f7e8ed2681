# A fill with a join gave 54000

Found by an independent model tester (core).

## How it showed

The example of the migration guide failed at 100,000 rows on 512 MB nodes.

## Cause

To update each target once, the statement kept the key of every row, and reserved memory for the whole row.

## Fix

It keeps one key if the rows of a target are adjacent: the plan starts with the target, or the join determines the primary key of every other table (`TargetGrouping`).

## Cost

Any other join still holds its keys, within the limit for hashed rows, but reserves memory only for them. That stays open:
it needs keys that spill to disk, or a plan that starts with the target, which would hash the other table instead.
Release 0.2.0 reserved the whole row there, so its limit was lower. Writing a target once for each joined row would need no keys, but would give a wrong row count;
the fill's stamp cannot mark the written rows instead, since a concurrent write drops it. Neither was implemented.

## Test

`OnlineMigrationTest.fillWithAJoinHasNoSizeLimit` and `fillWithAnUngroupedJoinReservesOnlyItsKeys`. `fillWithAnUngroupedJoinHasNoSizeLimit` is expected to fail.
