# The undo of a migration omitted rows and references without a report

Found by an independent model tester.

## How it showed

A block deleted a project, rewrote one child table, and dropped the SET NULL key of another. The undo exited with 0, and 110 rows and references were missing.

## Cause

The pages derived from the final changes under the final schema, which has neither the old table nor the key.

## Fix

`ForeignKeyHistory` keeps the keys that a block drops, so their references are recorded and restored. The rows and references of a table that is gone are recorded without values, and reported. See [the design](../design/undo-records.md).

## Cost

The key of each such row in the commit.

## Test

`UndoOfBlockTest.laterDdlOfTheBlockHidesNoChange`, `BlockUndoRoundTest`.
