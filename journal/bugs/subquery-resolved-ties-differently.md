# Each run of a subquery resolved ties differently

Found by an independent model tester (queries). A DELETE that keeps one row of each pair of duplicates, through `ORDER BY created
LIMIT 1` or `DISTINCT ON` in a correlated subquery, deleted both rows of some pairs while other sessions opened cursors.

## Cause

The page sizes of an unordered scan follow the node's free memory, and so does the order in which it interleaves the partitions.
Each run of the subquery could see another order.

## Fix

LIMIT, DISTINCT, windows, `ARRAY(...)`, collecting aggregates and floating-point aggregates declare that they depend on the order.
In a correlated, lateral or recursive run, the scans below them then merge the partitions in key order. One order for all
unordered scans was not built: projected pages have no keys, and reading the partitions one after another would serialize every
large scan.

Cost: such a subquery's scans of all partitions no longer filter and project in the partitions.

## Test

`SubqueryOrderTest` varies the free memory during five such deletes. Before the fix, three kept 53 of 60 bodies and two ran out of
memory.
