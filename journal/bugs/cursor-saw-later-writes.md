# A cursor saw its transaction's later writes

Found by an independent model tester (clients). A cursor over 10,000 rows returned 2,048 after its transaction deleted them, and
20,000 after it copied them. The docs listed the same fault for a locking portal between Bind and Execute.

## Cause

Only a scan that was already open ignored later changes of the write buffer. Lookups and later scans read its current state.

## Fix

`BufferView` shows a statement the changes of the statements before it. It selects by statement number and not by position,
because the cascade of an earlier DELETE can be appended later.

Cost: after a later write, a paused statement builds its own copy of the buffered entries of each index that it searches.

## Test

The script `cursors_and_later_writes.test`, which also runs on PostgreSQL, `PortalTest.suspendedQueryIgnoresLaterWrites` and
`lockingQueryKeepsItsSnapshotAcrossOwnWritesAndUnrelatedDdl`. All failed before the fix.
