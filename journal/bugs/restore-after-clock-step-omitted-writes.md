# A restore after a clock step omitted writes

## Symptom

An independent model tester found it. The metadata leader's clock was an hour ahead for 20 s. A restore to a time after the correction succeeded without any write since the step.

## Cause

`PointSelector` bisected times that did not ascend. A cut of the wrong period counted as synchronized, because the hybrid clock follows the fastest wall clock.

## Fix

The times are medians, the index records the remaining steps, and the search stays between two of them. See `../design/backup-clocks.md`.

## Test

`BackupClockTest.eachTimeRestoresItsRowsOrIsRefused`.
