# An undo from the archive restored the rows of another cluster

Found by an independent model tester.

## How it showed

A second cluster took over the URL of a stopped backup. The first listed the second's deletes, and inserted their rows into its own table with the same id.

## Cause

`BackupDeleteArchive` read the index without checking its owner.

## Fix

It calls `Archive.checkOwner`, so the view and the undo give 58030.

## Cost

One listing of the destination for each.

## Test

`ArchivedUndoTest.backupOfAnotherClusterIsRefused`.
