# Validating a foreign key to wide rows gave 54000 in a block

Found by an independent model tester (core).

## How it showed

A block wrote a table, and added a key to 1,000 parents of 250 kB.

## Cause

The block's validation read all parents of a page of children together, only to test that they exist.

## Fix

It keeps no parent, and halves a lookup that exceeds the memory limit.

## Cost

Wide parents can be read more than once. The commit still holds the parents of the rows that the block itself has written, within the limit of any check.

## Test

`CopyMigrationTest.keyOfAWrittenTableIsValidatedAgainstWideParents`.
