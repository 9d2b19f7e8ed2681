# Idle transactions retained the rows of their last lock request

Found by an independent model tester (clients). Release 0.2.0 has it.

## How it showed

Twelve open transactions, each with one insert of 800 children of 20 kB parents, ended a 512 MB node. So did 64 with one child of a 3 MB parent.

## Cause

`TransactionLocks` orders its operations by keeping the promise of the last one. That promise had the responses, with whole rows, and nothing reserved them.

## Fix

It keeps a promise without a value. The other promises that only order operations have no large values.

## Cost

One more promise for each lock operation.

## Test

`WideParentTest.openTransactionsRetainNoLockedParent`. A simulator test with weak references to the responses passed without the fix, since the gateway holds decoded copies.
