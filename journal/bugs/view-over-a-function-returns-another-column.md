# A view over a function of a table's rows returned another column

**Found by** an independent model tester of schema changes.

**Symptom.** After `DROP COLUMN` and `ADD COLUMN`, `SELECT hours FROM list_tasks()` in a view returned the new column's values.

**Cause.** The stored query named the function's columns by position, and had no dependency on the table.

**Fix.** Such a function's columns count as those of its table, so the view names them, follows their renames and blocks their drops. Any view that calls the
function is adapted and verified when the table changes, which covers the views of 0.4.0 and `(list_tasks()).hours`.

**Test.** `StoredTextTest`.
