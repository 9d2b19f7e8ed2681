# EXISTS without statistics scanned its table for each row

Found by an independent model tester. Release 0.4.0 has the same plan.

## How it showed

After `ANALYZE` in the block that loaded the tables, an `EXISTS` over 12,000 and 5,000 rows, on a column without an index, ran for more than 120 s.

## Cause

A sample sees only committed rows, and a table without statistics counts as 10^9 rows. The planner never considered a set of more than 100,000 values,
even if the alternative was a table scan for each outer row. The first run after a restart has no statistics either.

## Fix

`BlockPlanner` also compares the set if the subquery has no cheap probe. `SemiJoinSwitch` already abandons a set that exceeds its memory. The query takes 0.25 s.

## Cost

At most one more scan, if the set is abandoned.

## Test

`TenantQueryTest.existsWithoutIndexOrStatisticsScansItsTableOnce`.

## A wrong guess

The tester also saw `kindb.check` wait beside three such queries. On one event loop they slow it from 0.5 s to 11.5 s, and a count of 12,000 rows takes 2.6 s.
Reserving one scheduler slice in nine for background tasks changed nothing (12.3 s), so that change was dropped.
