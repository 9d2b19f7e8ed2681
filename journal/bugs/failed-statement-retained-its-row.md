# A failed statement left a whole row in its idle transaction

Found by an independent model tester (memory), in unreleased code.

## How it showed

Sessions stayed idle after an `UPDATE` of a 3 MB row had failed under a savepoint. The 65th ended a 512 MB node.

## Cause

`TransactionState` kept the row that a statement had looked up, to recognize its replacement in a later attempt. Nothing reserved it, and only a success or the next statement cleared it.

## Fix

It keeps only the key and the creation stamp.

## Cost

None.

## Test

`WideParentTest.failedStatementsRetainNoRow`.
