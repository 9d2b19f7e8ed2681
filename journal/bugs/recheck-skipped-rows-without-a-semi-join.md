# A recheck skipped rows under an EXISTS that is no semi-join

**Found by** an independent model tester of waiting statements. [An earlier fix](recheck-matched-another-subquery-row.md) had caused it.

**Symptom.** A waiter skipped a changed row that still satisfied its `EXISTS`, where PostgreSQL writes it. With an `IN` inside the `EXISTS`, it wrote one that PostgreSQL skips.

**Cause.** PostgreSQL plans no semi-join if the subquery's `FROM` reads the enclosing row, or its `WHERE` is volatile. It does plan nested ones.

**Fix.** The planner records no compared value in the first two cases, and passes on those of a nested semi-join that reads only the enclosing row.
An equality has no compared value if both sides read that row, also through a subquery.

**Cost.** None known.

**Test.** Six new cases of `RowLockRecheckTest.semiJoinIsRecheckedWithTheRowThatMatched` failed before the fix.
