# ON UPDATE CASCADE fired a BEFORE trigger too late

**Found by** an independent model tester, as a sibling of the [late triggers of cascaded deletes](early-trigger-of-a-cascaded-row-found-no-children.md).

**Symptom.** A `BEFORE UPDATE` trigger of a rekeyed row moved its children. It found none, since they had followed the new key. Under NO ACTION the statement got a false 23503.

**Cause.** The triggers of an action's rows fire after all actions and checks. `LateTriggerCheck` covered only `AFTER` triggers, and only the violations of deletes.

**Fix.** It observes the `BEFORE` triggers too, and checks the violations of every statement with triggered actions. Both give 0A000. Only the tables below the keys that the row loses count.

| Sibling | Result |
|---|---|
| ON UPDATE SET NULL | The same check |
| ON DELETE SET NULL | It cannot clear a referenced column. But another key can delete the row, and a trigger that writes then finds no children: 0A000 |
| SET DEFAULT | Is not supported |
| The trigger deletes from another parent of the descendants, or inserts a key that the cascade has freed. A second model tester found this, as a regression of [an earlier fix](cascade-refused-a-generic-audit-trigger.md) | The observer gets the tables that the keys of a nonempty write reach, and the target of an insert that has a unique key without defaults |

**Rejected.** Counting every insert would refuse audit tables that reference their subject. Counting every delete would refuse a trigger that removes an empty parent.

**Cost.** The rule is about tables, so it also refuses a row without children. An insert of a reference to the lost key, into a table with a generated key, still gives 23503.

**Test.** `CascadeTriggerOrderTest`.
