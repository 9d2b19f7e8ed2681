# A cursor WITH HOLD read the time and settings of each FETCH

Found by an independent model tester (clients). Outside a block, `WHERE expires_at > now()` returned 2,048 of 20,000 rows.

## Cause

Such a cursor is a paused statement, and its expressions read the live session.

## Fix

When it first pauses it takes a copy of the times and settings. A query with sequence, advisory lock or signal calls is read to
its end at once. Doing that for every query would have limited these cursors to the sort memory.

Cost: a held cursor with such calls must fit the sort memory.

## Test

`PortalTest.heldCursorKeepsTheTimeSettingsAndSequenceValuesOfItsDeclaration`, which failed before the fix.
