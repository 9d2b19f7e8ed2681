# Correlated queries of a large system relation were 7 times slower

Found by an independent model tester (memory), in unreleased code.

## How it showed

With 600 tables of 26 columns on a 512 MB node, a correlated query of `information_schema.columns` took 14.1 s instead of 2.1 s.

## Cause

The [copy of the relation](system-relations-exhausted-the-heap.md) exceeded the share of `catalog_rows`, so each outer row computed all rows again. The copy stored and counted every value, although most equal those of the previous row.

## Fix

After its first 2,048 rows, the copy stores only the values that differ from the previous row. Encoding all rows that way made each scan of a small relation allocate its rows, which `StatementYieldTest` rejected.

## Cost

A scan of the copy allocates an array for each encoded row. A relation whose smaller copy is refused is still computed again.

## Test

`OperatorMemoryTest.largeSystemRelationIsCopiedForRepeatedScans` and `DeltaEncodedRowsTest`.
