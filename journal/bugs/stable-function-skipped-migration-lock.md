# A migration that read its table through a STABLE function lost an update

Found by an independent model tester.

## How it showed

A block altered `tasks`, copied a column through a STABLE function, and dropped that column. Another session's `UPDATE` was acknowledged in between, and its value was in neither table.

## Cause

`TableLockRule` saw only the tables that a plan names. Only a volatile function's queries were statements of their own.

## Fix

A plan whose functions or triggers run statements counts as reading every table, and takes the lock before it starts. See [the design](../design/migration-allowlist.md).

## Cost

Such a statement locks the altered tables even if its functions read others.

## Test

`TableLockRuleTest.otherFirstAccessLocksTheTable` and `lockAfterAnOnlineBackfillFailsOnlyAfterAWrite`, with `count_tasks()`; `MigrationInterleavingTest`.
