# An undo lost or misdirected references that the deleting transaction had changed

Found by an independent model tester, in the unreleased change that restores the earlier versions of a transaction's own writes.

## How it showed

A block renamed the key of a task under `ON UPDATE CASCADE`, and deleted its workspace. The task returned with its old key, and a `SET NULL` reference to it was skipped. If the block had given that key to another task, the reference pointed at the wrong one, without a report.

A block that assigned a reference, cleared it and then cascaded to its original parent lost it without a report, also in 0.4.0.

## Cause

Only the last value of a reference was recorded, which names a parent by its key after the transaction. The commit also took a key that two deleted rows had held for that of the committed one.

## Fix

The commit also records the committed value, in the state `REPLACED`, and the undo prefers it if the delete has removed that parent. A reference without such a value is reported if its key was assigned by the transaction.

## Cost

One more record for each such reference, and one more value of `ParentState` in format version 6. The time was not measured.

## Test

`UndoOfBlockTest.referenceReturnsToItsCommittedParentInTheCascade` and `newReferenceToAChangedKeyIsReported`.
