# An undo overwrote a later write of NULL

Found by an independent model tester.

## How it showed

`UPDATE tasks SET assignee_id = NULL` after the delete was overwritten without a report. So were writes while the foreign key was dropped.

## Cause

The undo compares the stamp of the column, which changed only with the value of an indexed column.

## Fix

A write that clears a reference stores an even stamp. Any later assignment of that column replaces it, in an UPDATE, an upsert or a patch. See [the design](../design/undo-records.md).

## Cost

The first such assignment rewrites the index entries that contain the column. An ORM that saves all columns makes the undo skip and report the reference. A NULL that 0.4.0 wrote has an ordinary stamp.

## Test

`UndoOfReferenceTest.laterWriteOfAnyKeyColumnIsKept`, `laterNullIsKeptInAUniqueColumn`.
