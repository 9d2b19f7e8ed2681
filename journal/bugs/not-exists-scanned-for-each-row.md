# NOT EXISTS scanned its table for each row

Found by an independent model tester, with random bulk statements beside PostgreSQL 15.

## How it showed

`WHERE NOT EXISTS (SELECT FROM b WHERE b.t = a.t)`, on a column without an index and 6,000 rows in each table, was cancelled after 5 s. The same `EXISTS` took 22 ms.

## Cause

`SemiJoinRewriter` converted `NOT IN` to `NOT EXISTS`, but had no set form for `NOT EXISTS`.

## Fix

It negates the set forms of the `EXISTS`, and counts their NULL as false. `BlockPlanner` compares them only if the subquery has no cheap probe, so a query that an index serves keeps its plan. The query takes 34 ms.

With a `LIMIT`, a second correlated condition or an equality of expressions, neither `EXISTS` nor `NOT EXISTS` has an exact set, and both still scan for each row or each match. That stays open (`TenantQueryTest.otherExistsWithoutIndexScansItsTableOnce`).

## Cost

At most one more scan, if the set is abandoned.

## Test

`TenantQueryTest.notExistsWithoutIndexScansItsTableOnce`. 3,600 random queries and blocks with NULLs, outer joins and mixed types had PostgreSQL's results.

`RetryAcrossSchemaChangeTest.deleteWithPinnedSnapshotSeesTheEntriesOfANewIndex` needs a `NOT EXISTS` that runs for each row after the schema change. With the set, its DELETE had the right result but ended earlier than the test asserts. Its key is now `p.id + 0`, which keeps the former plan and all assertions.
