# A delete below a row that its transaction had inserted was not listed

Found by an independent model tester.

## How it showed

A block inserted a project, moved 100 tasks into it, and deleted it. `kindb.deletes` had no row for that.

## Cause

The view lists roots, and only a stored row became one.

## Fix

If a delete removes stored rows and has no other root, up to 512 of the inserted rows that its statements deleted are its roots.

## Cost

None.

## Test

`UndoOfBlockTest.deleteBelowAnInsertedRowIsListedByIt`.
