# Equal volatile expressions were merged, and equal subqueries were not matched

**Found by** an independent model tester (queries).

**Symptom.** Two calls of `array_agg(gen_random_uuid())` gave one array, and `random() < 0.5 AND random() < 0.5` kept half of the rows. `GROUP BY (subquery)`
gave 42803 for the same subquery in the select list.

**Cause.** Equality of bound expressions answered two questions: whether a value can be shared, and whether a key names an item. It is wrong for the first if the
expression is volatile, and for the second if it has a subquery or `nextval`, which get a new slot at each binding.

**Fix.** Volatile calls and conditions are no longer shared. `KeyExpressions` matches the keys of GROUP BY, ORDER BY and DISTINCT ON by their syntax.

**What failed.** `SELECT nextval('s') ... ORDER BY nextval('s')` still drew twice in the simple protocol, where a shared plan had replaced only the first literal.
A statement with a call in ORDER BY now shares only the literals of WHERE and LIMIT, which is the fix's cost.

An independent model tester (fixes of SQL) then found that two equal subqueries in the select list shared one result if ORDER BY named them. They now do so only under GROUP BY.

**Test.** `sql/compatible/expression_identity.test`, which also runs on PostgreSQL. It failed before the fix.
