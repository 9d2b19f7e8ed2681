# One wrong clock deleted the history of a backup

## Symptom

An independent model tester found it. The metadata leader's clock was 8 days ahead for one interval, and all bases but the last were deleted.

## Cause

The cutoff was the coordinator's wall clock less the retention. A clock that was behind at the end of a base had the same effect after its correction.

## Fix

A base also needs its age by monotonic clocks. See `../design/backup-clocks.md`.

## Test

`BackupClockTest.stepOfAllClocksExpiresNothingEarlyAndStopsNoBase` and `restartWithAWrongClockExpiresNothingAndSelectsNoWrongRows`.
