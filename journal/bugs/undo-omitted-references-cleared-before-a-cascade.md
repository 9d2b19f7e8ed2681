# An undo omitted the references that were cleared to permit a cascade

Found by an independent model tester.

## How it showed

A block cleared the invoices of some tasks, and deleted their project. The undo left 100 references NULL, and reported no skip.

## Cause

Cleared references were compared only with the rows that the transaction itself deletes. The cascade removes the tasks after the commit.

## Fix

A reference into a table that the cascade reaches is recorded as undecided. The undo restores it if the delete has that parent among its rows. See [the design](../design/undo-records.md).

## Cost

`reference_count` includes the undecided references, and the undo holds their parent keys in memory.

## Test

`UndoOfBlockTest.clearedReferenceIsRestoredOnlyIfTheCascadeHasRemovedItsParent`.
