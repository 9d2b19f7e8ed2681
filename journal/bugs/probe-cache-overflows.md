# A delete's probe had no answer once its rows exceeded the cache

Found by an independent model tester of the [probe's cache](probe-followed-every-path.md).

## How it showed

Each of 24 tables has two CASCADE keys to the previous one, and an empty table has a RESTRICT key to the last. A delete of 100 rows from the first took 5.2 s with 1,000 rows in each table.
With 1,500, it had no answer after 60 s.

## Cause

`DeleteProbe` cleared its cache at 2 MiB, or about 19,000 keys. Pending tasks then searched the evicted rows again, which filled it again.

## Fix

The cache is gone. These rows join the visited keys of cyclic tables, which count towards the transaction's memory and give 54000 beyond it.

That had first been rejected, because it refuses some large deletes that the cache allowed: the path count is an upper bound, which four levels with three CASCADE keys each exceed.
But such a delete needs about 110 bytes for each row of the deepest levels, and a clear refusal without effect is better than a statement that never ends.
A larger cache would only move the threshold, and take memory that no budget counts.

## Test

`ProbePathCountTest.takesAtMost20ReadsForEachRow` and `visitedKeysAboveTheMemoryLimitFailWithoutEffect`.
