# A refused BEFORE DELETE trigger gave a false violation

Found by an independent model tester, with random statements and triggers beside PostgreSQL 15.

## How it showed

A cascade reached a row whose `BEFORE DELETE` trigger deletes its `NO ACTION` children. PostgreSQL succeeds, and the manual states 0A000.
KinDB gave 23503, which a caller's exception handler took for a real violation.

## Cause

The statement's foreign keys are checked before its actions' triggers fire, and so before their refusal.

## Fix

If the violated key references a table that only the cascade deletes from, `StatementNesting` first tests that table's triggers.
The error is still 23503 if the statement also writes that table itself, or if the trigger is on one of its ancestors: telling those from a true violation needs the expanded cascade.

## Cost

None.

## Test

`specific/cascade_trigger_refusal.test`.
