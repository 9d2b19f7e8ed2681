# A missing mount left a range that did not restore

## Symptom

An independent model tester found it. The metadata leader lacked the shared directory for one interval. `backup status` kept printing a growing range, and its end did not restore.

## Cause

Callers opted in to the check of the owner, and the write of a manifest did not. The store created the missing directories below the mount point. A `start` without the mount likewise wrote an empty index there, which later replaced the real one.

## Fix

Only `ArchiveWriter` writes, and it checks the index first. A manifest counts once a listing has it with all its objects. See `../design/backup-ownership.md`.

## Test

`BackupDestinationTest.faultAtEachCallLeavesEveryListedPointRestorable` and `startWithoutTheMountNeverReplacesTheRealBackup`.
