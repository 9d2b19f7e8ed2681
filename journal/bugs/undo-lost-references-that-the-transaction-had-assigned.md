# An undo left references NULL that the deleting transaction had assigned

Found by an independent model tester.

## How it showed

A block assigned 50 tasks to a user, and deleted that user. The undo left those 50 references NULL, and reported no skip. So it did for a row that the block had inserted, or whose primary key it had changed.

## Cause

`DeleteMarker` compared only the row before the transaction with the row at its commit. A reference that the transaction wrote is in neither.

## Fix

`ClearedReferences` follows every version of a row, across primary-key updates, and records the reference that was cleared. See [the design](../design/undo-records.md).

## Cost

A pass over the buffer, in a transaction that both deletes and writes.

## Test

`UndoOfBlockTest.restoresExactlyTheReferencesToDeletedRows`, `BlockUndoRoundTest`.
