# A failed `backup stop` later ended the backup of a half-upgraded cluster

## Symptom

An independent model tester stopped a backup whose destination was full, while one node ran 0.4.0. The command exited with 1 and said that the backup continues.
When the destination had space again, the backup ended without a warning. A second `stop` exited with 0, and a restore lacked 391 rows that were written in between.

## Cause

The command cancels its stop after a timeout, but `CancelStop` needs cluster version 6. Before that it only failed, and an upgraded coordinator, which has no timeout, completed the stop later.

## Fix

The command has a timeout only if it can cancel the stop. Otherwise it says so, and waits. A coordinator of 0.4.0 still ends the stop by its own timeout, which the command reports as a failure.

The first attempt only corrected the error's text, which left the second `stop` as it was. Cancelling through a `Start` is unsafe: the command does not know the retention before version 6.

Cost: during an upgrade, `stop` waits for as long as the destination is down.

## Test

`BackupCommandTest.stopTimesOutOnlyIfItCanBeCancelled`. On a real cluster of both releases, the command now succeeds when the destination returns after 30 s.

## A cancellation after the upgrade

Another independent model tester finished the upgrade during that wait, and ran a second `stop`, which timed out and cancelled the stop. The first command then polled for ever, also after the destination had returned.
It now repeats its stop when a status of cluster version 6 shows an advancing backup that is not stopping. `BackupCommandTest.stopIsRepeatedIfItIsCancelledAfterAnUpgrade` shows it.
