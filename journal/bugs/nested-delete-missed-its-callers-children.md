# A nested delete missed its caller's writes of the children

Found by an independent model tester.

**How it showed.** `DELETE FROM tasks RETURNING delete_project(project_id)` gave 23503 for the task that it had just deleted. After an INSERT, the function's `EXCEPTION` block did not get the violation, and the INSERT failed.

**Cause.** The caller's writes were buffered only for the tables that the nested statement's actions change, and not for those that RESTRICT and NO ACTION search.

**Fix.** `TableAccess.listAffectedTableIds` includes those.

**Cost.** Such a statement checks its earlier rows before each nested delete.

**Test.** `compatible/routines/caller_writes.test`.
