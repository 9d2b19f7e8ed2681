# An AFTER trigger followed the foreign keys despite its name

Found by an independent model tester, in a comparison with PostgreSQL 15. Release 0.4.0 has it too.

## How it showed

An `AFTER DELETE` trigger named `"Move"` gave a project's tasks another project. PostgreSQL kept the tasks, and KinDB deleted them.
An `AFTER INSERT` trigger with such a name that inserts the missing parent got 23503.

## Cause

PostgreSQL's foreign keys are triggers named `RI_ConstraintTrigger_...`, and a row's triggers fire in the order of their names.
KinDB fired every `AFTER` trigger after the actions and checks, which is right only for later names, such as all in lower case.

## Fix

`StatementRoutines` fires the earlier names first. Their statements see the caller's rows without their actions, as those of a function in `RETURNING` do.
It does so only if one of them may use a related table (`EarlyTriggers`). A [later fix](early-triggers-overtook-later-ones.md) keeps the triggers' order among each other.

PostgreSQL runs the keys row by row, so a trigger that uses the children of another row of its statement still differs. The manual has that row.

## Cost

The inserts of those triggers are not batched.

## Test

`routines/trigger_name_order.test`, which also runs on PostgreSQL.
