# A delete passed an uncommitted NOT VALID key

Found by an independent model tester (schema changes).

## How it showed

A block set a reference and then added its key as `NOT VALID`. Another session deleted the parent at once, and the block committed an orphan.

## Cause

The buffered row had neither an entry nor a lock on its parent. The commit exempts such a row, whether its parent vanished before or after the key was added.

## Fix

Adding the key locks the parents that the buffered references have at that moment (`EarlierReferences.lockParents`).

## Cost

One read and one row lock for each distinct parent.

## Test

`MigrationConstraintTest.deleteWaitsForAReferenceThatPrecedesANotValidKey`.
