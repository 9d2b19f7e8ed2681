# A backfill at its minimum pace might never finish

Found by the review of this journal by a model.

## How it showed

[An overloaded run](../design/backfill.md) with 4,096 partitions had interrupted tasks, and was unfinished after two minutes. That run was not repeated. In the simulator, an index build whose tasks take 61 s never ends.

## Cause

An interrupted task loses its progress, and the timeout of a task was limited to 60 s. The smallest task can need one request for each partition, and the smallest window sends only a few at once.

## Fix

The timeout doubles without a limit, but only after a task has used it up.

## Cost

After repeated timeouts, a task on a paused node is given up later. The minimum pace itself is unchanged.

## Test

`SchemaChangeTimeoutTest.backfillFinishesIfEachTaskTakesOverAMinute`.
