# An undo reverted an unrelated update of the deleting transaction

Found by an independent model tester.

## How it showed

A block cleared a task's sprint, and deleted its assignee. The undo also put the task back into the sprint.

## Cause

The gateway marked a row, and the leader recorded every referencing column of it that had become NULL.

## Fix

The gateway sends one record for each reference whose parent the delete removes. See [the design](../design/undo-records.md).

## Cost

`reference_count` counts references, where a transaction counted rows.

## Test

`UndoOfBlockTest.restoresExactlyTheReferencesToDeletedRows`.
