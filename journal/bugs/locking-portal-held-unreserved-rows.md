# Suspended locking portals held their rows without a reservation

Found by an independent model tester (clients), in unreleased code.

## How it showed

Sessions fetched 10 rows of `SELECT ... FOR SHARE` over 250 rows of 30 kB. The 25th ended a 512 MB node. Release 0.2.0 refuses the excess with 40001.

## Cause

Such a portal reads all its candidates at once, so that it needs no pinned snapshot. It released each row's reservation when its batch was emitted, although the list and the batch still held the row.

## Fix

The candidates count in `scans` until the last one has been read. Leaving them in `sorts` would let one idle portal fail the sorts of a small node.

## Cost

Rows that have been fetched count until the end.

## Test

`SessionMemoryTest.suspendedLockingPortalReservesItsCandidates`.
