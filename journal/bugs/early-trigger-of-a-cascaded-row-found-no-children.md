# An early trigger of a cascaded row found no children

Found by an independent model tester, in a comparison with PostgreSQL 15.

## How it showed

An `AFTER DELETE` trigger named `"Move"` moves a row's children. If a cascade deleted that row, PostgreSQL kept the children and KinDB deleted them.
A trigger that removes `NO ACTION` references gave a false 23503 if its table references itself, or if the references were to a descendant.

## Cause

The triggers of an action's rows fire after all of the statement's actions and checks. PostgreSQL fires `BEFORE` triggers, and names before `RI_ConstraintTrigger`, before the row's own keys.

## Fix

`LateTriggerCheck` gives 0A000 if such a trigger may use a descendant table, or the table of a violated reference. It replaces the special case in `StatementNesting`.
PostgreSQL's rows would need a cascade that stops at each level for the triggers.

`RoutineEffects.tableIds` was too wide for this: a counter on a parent table reaches all of its descendants. So the check uses the tables that a function names or deletes from.

## Cost

The rule is about tables, so it also refuses a row that has no children. A [later fix](cascade-refused-a-generic-audit-trigger.md) checks only the statements that run. A true violation can give 0A000 if such a trigger uses the referencing table.

## Test

`CascadeTriggerOrderTest`.
