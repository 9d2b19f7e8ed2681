# An undo restored values that the deleting transaction had written

Found by an independent model tester.

## How it showed

A block anonymized comments, added one, and deleted their workspace, two edges above. The undo restored the anonymized text and the new row, and exited with 0.

## Cause

The transaction deletes only those of its own writes that reference one of its deleted rows. Deeper ones commit, and the steps retain what they then find.

## Fix

The commit records a `WrittenRow`, with the earlier version, for each own write that a cascade may reach. The undo substitutes it if the cascade has removed that row. See [the design](../design/undo-records.md).

## Cost

A block that deletes a row with grandchildren also logs the old versions of the rows that it updates in their tables.

## Test

`UndoOfBlockTest.rowsReturnAsTheyWereBeforeTheTransaction`, `writesOfRowsThatSurviveTheCascadeStay`, `BlockUndoRoundTest`.
