# An insert kept a placeholder default that its migration had dropped

Found by an independent model tester.

## How it showed

A block added a reference with a placeholder default, backfilled it online, and dropped the default. An open insert then committed with the placeholder, and was later cascaded with that parent.

## Cause

`AdditiveChanges` compared only the defaults of the columns that existed before the block.

## Fix

Each statement is compared with the block's previous catalog, and no change of a default is on the allowlist.

## Cost

The block locks its table. If the default changes after the backfill, a write in between gives 40001.

## Test

`CopyMigrationTest.updateOfReplacedDataIsNotLost`. `additiveBlockCommitsBesideWriters` had asserted the bug, and that of a dropped foreign key; both cases moved to the first test.
