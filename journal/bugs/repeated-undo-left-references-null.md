# A repeated undo never restored the references that restored rows lacked

Found by an independent model tester.

## How it showed

The first undo skipped a user for a UNIQUE conflict, and restored 500 tasks without their assignee. After the conflict was removed, the second restored the user alone.

## Cause

A row that was restored without a reference counted as done. Its second progress bit only repeated the report.

## Fix

The columns that the undo leaves NULL keep half of their old stamps. A repetition treats such a row as a reference: it fills the columns that nothing has written and whose parent exists, and clears the bit once none is left.

## Cost

A repetition reads those rows. Rows that 0.4.0 restored have no such stamps, and are still only reported.

## Test

`UndoOfReferenceTest.repetitionRestoresTheReferencesThatRestoredRowsLack`.
