# A counter on a parent table reordered a DELETE's triggers

**Found by** an independent model tester, in a comparison with PostgreSQL 15 and 0.4.0.

**Symptom.** `"Count"` decremented a team's counter, and `record` copied it. A DELETE of two projects recorded 0, 0. PostgreSQL and 0.4.0 record 1, 0.

**Cause.** `EarlyTriggers` [divides the triggers](early-triggers-overtook-later-ones.md) if both kinds may use the descendants. An UPDATE of the parent table counted as such a use, since it could change a key.

**Fix.** An early trigger is moved only for the tables that it names or deletes from, or if it uses `EXECUTE`.

**Cost.** In that choice, one that reaches the descendants only by changing a key follows the actions, as in 0.4.0.

**Test.** `CascadeTriggerOrderTest.earlyCounterOnAParentKeepsTheOrderOfADeletesTriggers`.
