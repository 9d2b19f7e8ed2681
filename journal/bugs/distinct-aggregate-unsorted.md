# `array_agg(DISTINCT ...)` was not sorted

**Found by** an independent model tester (queries).

**Symptom.** Of 100 tasks with the tags a, b and c, `HAVING array_agg(DISTINCT tag) = '{a,b,c}'` found 21.

**Cause.** Duplicates were removed with a hash set, in scan order. PostgreSQL removes them by sorting, and queries rely on that.

**Fix.** An aggregate that collects its inputs sorts by its arguments, after any keys of its ORDER BY. That sort is the cost; `count` and `sum` do not pay it.

**Test.** `sql/compatible/distinct_aggregate_order.test`, which also runs on PostgreSQL. It failed on three nodes before the fix.
