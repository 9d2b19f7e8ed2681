# An incomplete base replaced its intact predecessor

## Symptom

An independent model tester found it. A node lost the mount for 3 s during a base. That base was accepted, and once its predecessor had expired, a listed day could not be restored.

## Cause

`BaseUpload` checked the owner only before its first chunk, and neither the end of a base nor the expiry looked at the destination.

## Fix

Each chunk is checked, a base is recorded only if a listing has all its objects, and the expiry lists the successor again. A restore prefers a complete base, which also helps a backup that 0.4.0 has damaged. See `../design/backup-ownership.md`.

## Test

`BackupDestinationTest.incompleteBaseReplacesNoOtherAndIsNotRestoredFrom`.
