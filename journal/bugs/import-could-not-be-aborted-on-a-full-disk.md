# An import that filled a disk could not be aborted

## Symptom

An independent model tester found it. `abort` got 53100 and `DROP DATABASE` 55006, so all databases refused writes until the disk was enlarged.

## Cause

The import's requests, heartbeat and phase are rows, which `DiskSpaceCheck` refused. With those admitted, the handover still failed: the check also refused the internal row that decides a block with DDL and writes.

## Fix

The check admits internal rows, and those of the control schema of a locked database.

Cost: five small heartbeats a second are written into the disk's reserve.

## Test

`FullDiskTest.loadOnAFullDiskCanStoreOnlyItsOwnState`.
