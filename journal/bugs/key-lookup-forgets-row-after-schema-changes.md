# A waiting lookup by key did not skip a replacement after several schema changes

Found in one rerun of a script by an independent model tester (check of the migration fixes), in unreleased code.

## How it showed

A `DELETE` by primary key waited for a row lock while its table was altered, and in one round of ten removed the row that the holder had inserted in its place. With the later check of repeated statements, three schema changes in the simulator gave 40001 instead of `DELETE 0`.

## Cause

After two superseded attempts, a statement takes a certain snapshot. The lookup then skipped the comparison with the row that it had found first. This was confirmed in the simulator only.

## Fix

`BodyAttempt.getRowToLock` compares the row after either kind of read.

## Cost

No additional request.

## Test

`RowLockRecheckTest.waiterSkipsAReplacementAfterASchemaChange`.
