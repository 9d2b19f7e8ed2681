# A clone deleted a base of the original's backup

## Symptom

An independent model tester found it. A copy of a node ran for seconds beside the original, a day after it was taken. It deleted the original's latest base, and nothing warned.

## Cause

As in `disk-copy-replaced-backup-history.md`. The garbage collection deleted each base that its own index lacked.

## Fix

Each deletion follows the same check as each write. See `../design/backup-ownership.md`.

## Test

`BackupDestinationTest.copyOfTheClusterChangesNoObject`.
