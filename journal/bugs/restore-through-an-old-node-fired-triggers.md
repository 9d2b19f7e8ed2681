# A restore through a node of 0.4.0 fired triggers

**Found by** an independent model tester, as a lead from the code.

**Symptom.** A data-only restore through a node of 0.4.0 reported success, and a trigger had changed its row from 7 to 0.

**Cause.** That node takes `kindb.skip_insert_triggers` for a custom setting.

**Fix.** The setting now has a default, so a new connection shows whether its node knows it. If any connection's node does not, the restore stops before rows while the database has an enabled INSERT trigger.
A complete dump creates its triggers after its rows, and still restores through such a node.

**Cost.** One query for each connection. A trigger of an unrelated table also causes the refusal, since the restore does not resolve the names of its statements.

**Test.** `RestoreScriptTest.serverThatCannotSkipTriggersGetsRowsOnlyWhileItHasNone`.
