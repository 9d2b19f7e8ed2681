# A copy in batches failed beside an update

Found by an independent model tester (fixes of locks and migrations), in unreleased code.

## How it showed

A block filled a new child table in two statements. Another session updated a parent row of the second batch in between, and `COMMIT` gave 40001.

## Cause

The first fix for [rows that are marked but not copied](additive-block-sees-part-of-a-write.md) failed the block if any later read met a newer row.

## Fix

Only the block's update of such a row fails it.

## Cost

Two copies of the same rows can again differ, as in the released code. The block does not record which rows a query selected, so it cannot tell them from batches.

## Test

`CopyMigrationTest.copyInBatchesCommitsBesideAnUpdate`.
