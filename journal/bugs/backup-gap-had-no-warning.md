# Nothing warned while a gap awaited its base

## Symptom

An independent model tester found it. For as long as the base after a gap took, the latest writes were not restorable, and `kindb status` had no warning.

## Cause

The lag was measured at the end of the chain, which advances before the chain has a base, and before its index is written.

## Fix

The status warns whenever the destination has no range that the chain extends, and the lag counts from the last index that was written, on the monotonic clock. `Status.isAdvancing` lets `start` and `stop` keep waiting.

Cost: `kindb_backup_problems` is 1 during the first base too.

## Test

`BackupDestinationTest.gapIsReportedAndDelaysAStopUntilItsBaseIsComplete`.
