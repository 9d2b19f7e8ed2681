# The only output column of a function had the wrong name

**Found by** an independent model tester of functions.

**Symptom.** With `f() RETURNS TABLE (id int)`, `DELETE FROM workspaces WHERE id IN (SELECT id FROM f())` deleted every row. The column
was named `f`, so `id` meant the outer table's column. Also, the row of a table with one column became a scalar.

**Cause.** `TableFunctionColumns` knew the result names of four built-in functions only, and `FromBinder` took one column for a scalar.

**Fix.** The only OUT, INOUT or TABLE parameter names the column, before the alias does. Whether the item is scalar follows from the result's type.

**Cost.** A stored view lists its functions' column names, so one that 0.4.0 created keeps the meaning that it had. `pg_get_viewdef` shows that meaning. Its whole rows needed [another fix](stored-view-changed-its-meaning.md).

**Test.** `name_scopes.test`.
