# SKIP LOCKED returned rows twice under a random order

Found by an independent model tester (recorded histories). `ORDER BY random() LIMIT 1000 FOR UPDATE SKIP LOCKED` returned about 55
rows twice if most rows were locked.

## Cause

The sort keeps the limit and 1,024 spare rows. When they ran out, it ran again and skipped that many positions of another order.

## Fix

The second sort leaves out the rows that the first has returned, by their keys. A statement with sequence, advisory lock or signal
calls sorts all rows once.

Cost: the input of such a statement must fit the sort memory.

## Test

`RepeatedEvaluationTest.skipLockedReturnsNoRowTwice`, which failed before the fix.
