# Concurrent queries of a system relation exhausted the heap

Found by trying the [collections that had no bound in bytes](../design/growing-collections.md).

## How it showed

With 2,000 tables of 26 columns, 60 concurrent queries of `pg_attribute` ended a 512 MB node. A framework's connection pool sends such queries when it starts.

## Cause

Each statement computed all rows of each system relation that it read, and kept them without a reservation.

## Fix

A relation that derives from the catalog computes a row when it is read. A statement that scans one again keeps a copy if the class `catalog_rows` grants it, and otherwise computes the rows again.
Reserving the first copy was rejected: on a small node, one such query would have exceeded its share and failed.

## Cost

A correlated subquery over a relation that gets no copy recomputes it for each outer row. That [happened too early](correlated-catalog-queries-recomputed-rows.md).

## Test

`OperatorMemoryTest.systemRelationIsNotCopiedForOneScan` and `repeatedScansOfASystemRelationAgree`.
