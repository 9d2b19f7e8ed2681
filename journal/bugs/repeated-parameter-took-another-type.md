# A repeated parameter took another type than in PostgreSQL

**Found by** an independent model tester (clients).

**Symptom.** `INSERT INTO reminders SELECT id, $1::timestamp FROM tasks WHERE due_on <= $1` stored midnight instead of 15:30. So did `ON CONFLICT DO UPDATE SET sent_at = $1 WHERE due_on <= $1`,
and `VALUES ($1, $1)` for a date and a timestamp, which PostgreSQL refuses.

**Cause.** The first use of an untyped parameter decides its type, and the planner bound the clauses in another order than PostgreSQL.

**Fix.** The select list precedes `WHERE`, and `HAVING` precedes `ORDER BY`. `RETURNING` precedes the `SET` of an `UPDATE`, and the `SET` of `ON CONFLICT` precedes its `WHERE`.
An `OVER` clause with a parameter or a subquery follows `GROUP BY`, apart from its call. Each result of a `CASE` precedes the next condition.
A `VALUES` row or `SET` clause that assigns one parameter as two types gives 42P08, unless the first is an integer, `numeric` or a string.

**Regression.** Another independent model tester showed that `date($1)` in the select list then truncated the `$1` of `WHERE`. Its argument is now a `timestamptz`, as in PostgreSQL.

**Cost.** A statement that only the old order could type, and that PostgreSQL refuses, now needs a cast.

**Open.** PostgreSQL binds `LIMIT` and `OFFSET` before the `OVER` clauses, so a parameter in both is a `bigint` there. Inside an expression, as in `(due_on, sent_at) > ($1, $1)`, the first type wins where PostgreSQL gives 42P08. Raising it in `ParameterTypes.inferType` was rejected: it would also refuse harmless statements that 0.2.0 accepted, and would miss a row comparison, whose pairs are bound one after another.

**Tests.** `ParameterOrderTest`.
