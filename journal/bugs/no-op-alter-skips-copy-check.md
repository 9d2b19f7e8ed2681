# DDL that changed nothing left the following copy unchecked

Found by an independent model tester (schema changes).

## How it showed

A block ran `ADD COLUMN IF NOT EXISTS body` on a table that had the column, then `UPDATE SET body = note` and `DROP note`. A row that was inserted meanwhile lost its note.

## Cause

The protected tables were derived from the difference between two catalogs, and a first statement without a difference started no job.

## Fix

`CatalogDraft` records every table that a statement resolves, and such a statement starts the block's job. See [the rule for concurrent writers](type-change-overwrites-concurrent-writes.md).

## Cost

A block whose DDL names a table and changes nothing now delays other DDL until it ends.

## Test

`CopyMigrationTest.updateOfReplacedDataIsNotLost`, with `ADD IF NOT EXISTS`.
