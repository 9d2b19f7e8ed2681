# An undo gave a row a parent that it never had

Found by an independent model tester.

## How it showed

Under `ON DELETE SET NULL (milestone_number)`, a task moved to another project after the delete. The undo wrote the old number beside the new project.

## Cause

The page had only the nulled columns, so nothing compared the rest of the key.

## Fix

Each reference has its whole `ParentKey`. It is skipped if another column of the key has changed, or if the columns now reference another table. See [the design](../design/undo-records.md).

## Cost

10 bytes for each reference, plus the values of the kept columns.

## Test

`UndoOfReferenceTest.laterWriteOfAnyKeyColumnIsKept`, `referenceIsNotRestoredIntoAnotherTable`.
