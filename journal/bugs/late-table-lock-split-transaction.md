# A migration's lock came after a read that needed it

Found by an independent model tester.

## How it showed

A block altered `tasks`, looped over `task_notes` to copy them, and dropped the notes. The loop's query missed an open transaction, for which its first `UPDATE` then waited. The block had the task without its note.

## Cause

The altered tables were locked only at the first access to one of them.

## Fix

The first read of any existing table locks them. See [the design](../design/migration-allowlist.md) for the exceptions.

## Cost

A block that queries another table after its DDL makes the altered tables' writers wait until it ends.

## Test

`TableLockRuleTest.firstReadOfAnotherTableWaitsForTheWritersOfTheAlteredOne`; `MigrationInterleavingTest`.
