# A fill gave a false 22003 after its column was widened

Found by an independent model tester (core).

## How it showed

A block added `b smallint CHECK (b + b > 0)`, widened `b` and filled it with 30,000.

## Cause

A fill's batches run under the published catalog, whose check still computes in the narrow type.

## Fix

Such a batch is left to the block, like one that violates a published constraint.

## Cost

Its rows are locked and buffered. Another session that updates such a row cannot do so before the commit.

## Test

`CopyMigrationTest.fillMeetsItsCheckInTheWidenedType`.
