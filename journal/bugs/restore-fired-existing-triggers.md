# A restore fired the triggers of existing tables

## Symptom

An independent model tester found it. A data-only dump was restored into a schema that migrations had created. Every `updated_at` got the time of the restore, and a counter was doubled.

## Cause

Outside the bulk path, the restore sent ordinary statements. A complete dump fired nothing only because its triggers follow its rows.

## Fix

The restore sets `kindb.skip_insert_triggers` around each `COPY` and `INSERT`. Disabling the triggers instead would affect other sessions, and outlast an interrupted restore. The setting needs the privilege to disable a trigger, so a writer cannot evade an audit.

Cost: one more round trip for each batch, and a role without that privilege cannot restore rows into a table with an INSERT trigger. A node of 0.4.0 ignores the setting.

## Test

`RestoreScriptTest.rowsFireNoTriggerOfAnExistingTableButOtherStatementsDo` and `roleThatCannotDisableATriggerCannotSkipIt`.
