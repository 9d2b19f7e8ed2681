# `kindb restore` ran the statement after a SET five times

**Found by** an independent model tester (operator's tools).

**Symptom.** After `SET statement_timeout = 0; -- comment`, an UPDATE on the next line added its amount five times, and the restore exited with 0.

**Cause.** The reader joined both statements, and repeated the whole text on each loading connection because it began with SET.

**Fix.** The [exact statement boundaries](restore-check-skipped-statements.md) removed the cause, at no further cost.

**Test.** `RestoreScriptTest.statementAfterASettingRunsOnce`. It was added after the fix; the tester's script showed the failure on release 0.2.0.
