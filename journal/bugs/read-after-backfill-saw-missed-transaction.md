# After an online backfill, a block deleted the row that it had not copied

Found by an independent model tester.

## How it showed

A block moved notes into a column of `tasks`, and then deleted the notes. A transaction had inserted a task and its note in between. The backfill missed the task, and the `DELETE` removed the note.

## Cause

The missed transaction was ordered after the block, but a statement on unaltered tables took a new snapshot, which had it.

## Fix

Such a statement locks its tables, and verifies them against the backfill's snapshot. If they have changed, the block locks its altered tables and verifies the backfill's reads instead. See [the design](../design/migration-allowlist.md).

## Cost

40001 if both sides have changed. The tables that are read stay locked until the block ends, and each is scanned twice.

## Test

`TableLockRuleTest.readAfterTheBackfillSeesNoPartOfAMissedTransaction` and `readOfAChangedTableLocksAnUnchangedBackfill`.
