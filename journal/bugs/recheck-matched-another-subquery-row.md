# A recheck matched another row of a subquery

**Found by** an independent model tester of waiting statements, in a random comparison with PostgreSQL.

**Symptom.** A waiting statement with `project_id IN (SELECT ...)` updated, deleted or returned a row whose `project_id` the holder
had changed to another value of the subquery. PostgreSQL skips it. `EXISTS` had the same fault.

**Cause.** PostgreSQL plans such a conjunct as a semi-join, and rechecks it with the subquery's row that matched first. KinDB
searched the whole subquery again.

**Fix.** The planner records the values that such a conjunct equates with the subquery's. `RowLocker` skips a row in which one has changed.
A value may contain subqueries, so the old and the new version of the row are evaluated separately.

**Limit.** For other comparisons, PostgreSQL's result depends on which row its plan met first. KinDB accepts any row. It also does
so for a compared value that is volatile or locks rows, since its first result cannot be computed again.

**Cost.** Two more evaluations of each such value in a changed row; not measured.

**Test.** `RowLockRecheckTest.semiJoinIsRecheckedWithTheRowThatMatched` and `semiJoinOnASubqueryValueIsRecheckedWithTheRowThatMatched` failed before the fix.
