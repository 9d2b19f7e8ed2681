# A block removed a parent that only its buffer had, and committed an orphan

Found by an independent model tester (check of the migration fixes).

## How it showed

Under a deferred key, a block updated the parent table, changed a column's type and deleted a referenced row. It committed. So did a block that inserted a parent, added the key and deleted that parent. And after [the fix for rewrites](rewrite-drops-deferred-checks.md), dropping and adding the key around a rewrite lost a pending check.

## Cause

The commit checked the net effect, in which a row that is inserted and removed does not appear. But a rewrite or a new key lets stored rows reference such a row. And a new key was not validated if it had a validated twin, although the twin's checks were still pending.

## Fix

For a deferrable key of a changed table, `EarlierReferences` checks every key value that any statement removed. A deferrable twin spares the validation only if the block has written nothing.

## Cost

One read for each removed key, and a validation where a block with writes replaces a deferrable key.

## Test

`MigrationConstraintTest.blockCommitsNoOrphanOfAParentThatItRemoved`.
