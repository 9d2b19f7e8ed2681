# A block that copied a child table and dropped it lost an insert

Found by an independent model tester.

## How it showed

A block backfilled `tasks` from `task_notes`, and dropped that table. An insert into `task_notes` was acknowledged in between. In PostgreSQL its foreign-key check waits for the lock on `tasks`.

## Cause

`CopySources` verified only the tables that were altered when the backfill read them.

## Fix

It verifies every existing table that the backfill has read.

## Cost

A write to a table that the backfill only joined now also gives 40001, if the block locks afterwards.

## Test

`TableLockRuleTest.writeToATableThatTheBackfillHasReadIsDetected`; `MigrationInterleavingTest`.
