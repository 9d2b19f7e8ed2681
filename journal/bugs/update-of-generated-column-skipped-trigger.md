# UPDATE OF a generated column never fired

Found by an independent model tester.

**How it showed.** A counter on a generated column stayed unchanged.

**Cause.** Five callers each chose the updated columns, and none added the generated ones.

**Fix.** `Trigger.selectTriggers` serves them all. As in PostgreSQL 15, any BEFORE UPDATE trigger makes every generated column count.

**Cost.** None.

**Test.** `routines/trigger_selection.test`.
