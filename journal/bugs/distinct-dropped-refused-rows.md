# DISTINCT omitted rows at the memory limit

**Found by** an independent model tester (clients and connectors).

**Symptom.** `SELECT DISTINCT` over 200 different documents of 306 kB returned 124 on a 1 GB node. A DELETE of duplicates with that subquery removed 76 unique rows, and an `UPDATE ... FROM` changed 120 of 200.

**Cause.** A regression of the fix that repeats a row alone when its subquery is refused memory. It repeated every row that failed with 54000.
The function of `Distinct` had already recorded the row's key, so the second call took the row for a duplicate.

**Fix.** A row is repeated only if one of its correlated subqueries was refused. A row function has no effect before its last evaluation, so that repetition is safe for every operator.
It now also keeps the results of the row's volatile calls.

**Cost.** None.

**Test.** The case with a subquery in `RefusedRowsTest.refusesRetainedValuesBeyondTheShare`, which returned a count instead of 54000.
