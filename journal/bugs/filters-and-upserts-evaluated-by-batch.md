# currval and row limits worked by batch in three forms

Found by an independent model tester (fixes of statements). `currval` returned the batch's last value after a `nextval` in WHERE
or in an upsert's SET. An Execute with a row limit locked every row of a locking WITH item.

## Cause

Filters and upserts did not pass single rows, and the row limit reached a locking clause only through projections and limits.

## Fix

They share `RowWindow.splitForCalls` with UPDATE, and the row limit also passes filters and WITH items. A [later fix](locking-subquery-locked-unneeded-rows.md) added joins.

Cost: one sequence request for each row of such a statement; not measured.

## Test

`sequence_call_order.test` and `PortalTest.executeLocksOnlyTheReturnedRowsOfANestedQuery`, which failed before the fix.
