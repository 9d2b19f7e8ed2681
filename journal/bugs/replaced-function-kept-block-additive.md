# A migration that replaced a trigger's function left stale and NULL values

Found by an independent model tester.

## How it showed

A block added a column, made an existing trigger maintain it with `CREATE OR REPLACE FUNCTION`, and backfilled it online. Concurrent writes ran the old function, and got the value from neither.

## Cause

`AdditiveChanges` listed the changes that end a block's additivity. It compared the triggers, which hold only the function's id.

## Fix

It now lists the changes that are allowed, over every kind of catalog object. See [the design](../design/migration-allowlist.md).

## Cost

A block that replaces any function locks its tables for the backfill.

## Test

`TableLockRuleTest.otherFirstAccessLocksTheTable`; `MigrationInterleavingTest`.
