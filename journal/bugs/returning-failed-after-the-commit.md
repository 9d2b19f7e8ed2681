# A RETURNING list failed after its commit

Found by an independent model tester (recorded histories). An autocommit UPDATE gave 54000 for the text of a nested row value, and
had committed.

## Cause

Rows are encoded after the commit, and the text of a row value has a size limit.

## Fix

A write formats the row values of its result before it commits.

Cost: those values are formatted twice, and the limit also applies if the client asks for the binary format.

## Test

`FailedStatementTest.writeWhoseResultHasNoTextCommitsNothing`, which found the row before the fix.
