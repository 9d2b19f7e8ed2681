# A referential action was validated before its BEFORE triggers

Found by an independent model tester.

**How it showed.** `ON DELETE SET NULL` on a `NOT NULL` column gave 23502, although a BEFORE UPDATE trigger assigned another parent. So did `ON UPDATE SET NULL`, and a CHECK that the trigger would satisfy gave 23514.

**Cause.** The triggers of actions fire after the actions. The probe and the action had validated the row by then.

**Fix.** If the child table has a BEFORE UPDATE trigger other than a timestamp trigger, the action writes its row without validation, and `ActionFirings` validates the result of each firing. A delete whose probe could refuse that row is expanded at once instead.
The edge stays blocking in the catalog. Making it a SET NULL edge was rejected: creating or disabling a trigger would then change its action (I16), and a step could write the NULL.

The action and the trigger's result are two buffered writes, so a stream would have sent the NULL and stopped its subscriber. It now gets one update, as from PostgreSQL, unless the action changes a unique key.

**Cost.** A refused delete of this kind expands its cascade before it fails, so a very large one gets 54000 instead of 23502.

**Test.** `TriggerTest.triggerReplacesTheNullOfAnAction`, `StreamOfActionTest`, `compatible/routines/action_constraints.test`.
