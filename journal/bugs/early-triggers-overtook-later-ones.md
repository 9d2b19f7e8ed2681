# The early AFTER triggers of all rows overtook the later ones

**Found by** an independent model tester of [the previous fix](after-trigger-followed-foreign-keys-despite-its-name.md), which caused it.

**Symptom.** `"Count"` incremented a project's counter, and `"SetNumber"` copied it to the new task. An INSERT of three tasks numbered them 3, 3, 3. PostgreSQL gives 1, 2, 3.

**Cause.** The foreign keys of all rows run at one point, and the triggers were divided around it by their names.

**Fix.** The triggers keep their order, and that point follows the last row's early triggers. They are divided only if a later trigger may observe an action: its row loses a referenced key, and it may use a descendant table.

**Cost.** A later trigger of an earlier row precedes its row's check. If it corrects a missing reference, the statement succeeds where PostgreSQL gives 23503. A comparison with random triggers showed that twice in 16 seeds. No orphan results.

**Left open.** If both kinds of trigger could use the descendants of several deleted rows, the early ones still fired first. A [later fix](foreign-keys-ran-at-one-point-between-triggers.md) removes that and the cost.

**Tests.** `routines/trigger_name_order.test`.
