# A cluster from disk copies replaced the backup's later history

## Symptom

An independent model tester found it. Copies of all stopped nodes were started in place of the originals. A time that had restored 200 rows then restored 100, without an error.

## Cause

The owner's check compared only the cluster id, which a copy shares, and the coordinator replaced the destination's index without looking at it.

## Fix

`ExpectedIndex` refuses an index that is later than the replicated state, before any write, and so does `start`. See `../design/backup-ownership.md`.

## Test

`BackupDestinationTest.copyOfTheClusterChangesNoObject`.
