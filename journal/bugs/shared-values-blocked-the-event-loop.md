# Rows that shared a large value blocked the event loop

**Found by** a model developer, by reading every operator.

**Symptom.** After a join of one `jsonb` value of 600 kB with 3,000 rows, DISTINCT, GROUP BY and EXCEPT each kept a node from answering for at least 15 s. So did `max` of a 5 MB string.
A join of an array of 100,000 elements with its own `unnest` exceeded a timeout of 6 s.

**Cause.** A turn ended after 2,048 rows, whatever it cost to hash them. Rows that share a value take little memory, so no reservation limited that work.
The join measured the whole array again for each element.

**Fix.** Hash keys and the states of aggregates count as work, and the loops over them yield. A batch measures an array that consecutive rows share once.

**Test.** `ComparisonWorkTest.yieldsBetweenRowsThatShareALargeValue` and `OperatorMemoryTest.joinMeasuresAnArrayOnceForAllItsElements` failed before the fix.
