# A running COPY passed LOCK TABLE

Found by an independent model tester (core).

## How it showed

A `COPY` had sent 5,000 amounts in dollars. Another session locked the table and converted it to cents. Both committed, and the copied rows stayed unconverted.
If the block also called `setval`, the `COPY` drew its own ids again and gave 23505.

## Cause

A statement that cannot be repeated moves its writes to the new catalog version. That ignored the table's epoch, so that a `COPY` which starts during a lock could wait for it.

## Fix

Such writes give 40001 in a new epoch, like buffered ones. `COPY` waits for a locked table before it reads its input.

## Cost

A `COPY` that is running when a block locks and reads its table must be sent again.

## Test

`StatementRetryTest.runningCopyFailsIfABlockLocksAndConvertsItsTable`. `copyThatStartsDuringAConversionFollowsIt` covers the wait.
