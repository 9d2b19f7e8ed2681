# A true duplicate in a migration gave 40001

Found by an independent model tester (fixes of locks and migrations), in unreleased code.

## How it showed

A block filled a column, and then inserted a key that had existed before it. If another session had updated any row of the table, the insert gave 40001 instead of 23505.

## Cause

After a unique violation, the block checked the whole table for concurrent writes.

## Fix

`DuplicateKeyCheck` looks up the rows that hold the inserted keys, and gives 40001 only if one did not have its key at the block's first read. In a table that the block has rewritten, a duplicate always gives 23505.

## Cost

A failed insert reads each of its unique keys once more, instead of scanning the table.

## Test

`CopyMigrationTest.duplicateIsRetryableOnlyIfTheKeyIsNewerThanTheFirstRead`.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
