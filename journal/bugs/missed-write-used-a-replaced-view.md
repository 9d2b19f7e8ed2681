# A write that a backfill missed used a replaced view or an older overload

Found by an independent model tester.

## How it showed

A block filled a new column. It also replaced a view that an insert trigger reads, or added a better overload of a function that the trigger calls.
A concurrent insert had the trigger's old result and no filled value, which no serial order gives.

## Cause

The allowlist accepted every change of a view and every new function. But a function resolves its names when it runs.

## Fix

A block is additive only if the functions and views that triggers may reach by name are the same afterwards.
Treating every view so was rejected: a migration often exposes its new column in a view, and would get 40001 on a busy table.

A missed write still read the tables from before the block, which has [its own fix](missed-write-read-the-rows-before-the-block.md).

## Cost

Such a block locks its tables. A word of a function's text counts even if it names something else.

## Test

`TableLockRuleTest.changeOfWhatATriggerUsesIsNotAdditive` and `changeOfWhatNoTriggerUsesIsAdditive`.
