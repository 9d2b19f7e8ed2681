# A locking portal lost its snapshot at unrelated DDL

Found by an independent model tester (recorded histories). After another session's `CREATE TABLE`, Execute returned a row that was
inserted after the Bind.

## Cause

The lock request was refused for its catalog version, and the retry took a new snapshot.

## Fix

A retry keeps a pinned snapshot and its view of the write buffer. It gives 40001 if a table that it reads has changed, or if only
a new snapshot could help.

Cost: those cases succeeded before, with the wrong snapshot.

## Test

`PortalTest.lockingQueryKeepsItsSnapshotAcrossOwnWritesAndUnrelatedDdl`, which failed before the fix.
