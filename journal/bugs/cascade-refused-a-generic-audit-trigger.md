# A cascade refused a generic audit trigger

**Found by** an independent model tester of [the previous fix](early-trigger-of-a-cascaded-row-found-no-children.md), which caused it.

**Symptom.** A cascade gave 0A000 if a middle table had an `AFTER` trigger named `"Audit"` that used `EXECUTE`, or a column with the name of a descendant table. PostgreSQL and 0.4.0 run both.

**Cause.** `LateTriggerCheck` judged the tokens of all functions that the trigger could reach.

**Fix.** It checks the tables that the trigger's statements have named, after the call, so no handler catches the error. An `INSERT` that reads nothing does not count.

**Cost.** A trigger that does run a statement on a descendant table is still refused if its row had no children. The check of a violation still uses the tokens, since the trigger has not run.

**Test.** `CascadeTriggerOrderTest.earlyTriggerThatRunsNoStatementOnADescendantRuns`.
