# Thousands of correlated subqueries blocked an event loop

**Found by** a model developer, following a model tester's report of a slow statement.

**Symptom.** A query with 4,000 subqueries such as `(SELECT g + 1)` in each row blocked its node for up to 13 s at a time. A `statement_timeout` of 1 s took 6.6 s, and a cancel request had no effect within 10 s.
Four statements whose correlated subqueries read rows did yield, and ended within 0.2 s of a timeout or a cancel request.

**Cause.** A statement yields after an amount of work, which counted rows and characters. A subquery without `FROM` has neither.

**Fix.** Each start of a correlated subquery counts, and so do the slots that a suspended row reads again. **Cost:** not measured.

**Test.** `StatementYieldTest.rowsWithManyCorrelatedSubqueriesYield`, which failed before the fix.
The class also tests that a window function yields within a group of peers, and that subqueries share one scan of a system relation. Both failed with that code disabled.
