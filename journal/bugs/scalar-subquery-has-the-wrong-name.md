# A scalar subquery with `*`, UNION or VALUES lost its column's name

**Found by** an independent model tester of writes.

**Symptom.** `WITH chosen AS (SELECT (SELECT * FROM expired)) DELETE FROM tasks WHERE id IN (SELECT id FROM chosen)` deleted every row.

**Cause.** `ColumnNames` derived the name from the syntax of a plain SELECT.

**Fix.** The binder passes it the name of the bound subquery's column, and a view's text takes each name from the binder.

**Test.** `name_scopes.test`.
