# A block and a background index build waited for each other

Found by an independent model tester.

## How it showed

A block created a table during a background `CREATE UNIQUE INDEX`, and inserted a duplicate. It and all DDL waited for 70 s.

## Cause

The insert waited for the build's outcome, and the build for the DDL turn that the block held.

## Fix

No version but its own can appear while a block has staged changes. So `RetryWait` gives such a block 40001 at once.

## Cost

None: the wait always ended with that error.

## Test

`BackgroundJobTest.blockDoesNotWaitForTheJobThatItDelays`.
