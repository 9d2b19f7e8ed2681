# A sort key did not match an item that qualified its columns differently

**Found by** an independent model tester of the SQL fixes.

**Symptom.** `SELECT sum(t.a + nextval('ids')) ... ORDER BY sum(a + nextval('ids'))` called `nextval` twice for each row. With DISTINCT such a query gave 42P10,
and with GROUP BY 42803. A subquery in place of `nextval` did the same.

**Cause.** Each binding of a sequence call or a subquery is distinct, so such keys were matched by their syntax trees, in which `t.a` and `a` differ.

**Fix.** A key is matched by its text without the column names, together with the columns that those names resolve to. The text inside a subquery must still be the same.

**Cost.** Planning a query with a key that is not a plain column formats its select list once.

**Test.** `key_spelling.test`, which also runs on PostgreSQL, and showed all three symptoms. It replaces an expected failure with its first query.
