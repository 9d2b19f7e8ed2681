# `backup stop` after a gap omitted the writes since

## Symptom

An independent model tester found it. `stop` exited with 0 and without a warning after a large migration, and the backup lacked its rows.

## Cause

No base was due while the backup stopped, and the stop ended after one interval of a chain that had no base.

## Fix

A stop needs `BackupState.isRangeOpen`, which is derived from the ranges that the destination is known to have. A chain without a base takes one also while it stops.

Cost: such a stop lasts as long as a base.

## Test

`BackupDestinationTest.gapIsReportedAndDelaysAStopUntilItsBaseIsComplete`.
