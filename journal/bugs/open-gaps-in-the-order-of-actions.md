# Open gaps in the order of a row's actions

**Found by** an independent model tester, who compared [that fix](action-order-depended-on-the-parents-hash.md) with PostgreSQL 15. Each case needs a row that one delete both nulls and removes. [One queue of events](../design/queue-of-trigger-events.md) has since closed them.

| Case | KinDB | PostgreSQL | Inferred cause |
|---|---|---|---|
| Two foreign keys reach one of the row's parent tables | Fires or omits the update trigger as if the older key had reached every parent | Follows the key that reached that parent | `WriteApplier` ranks tables, not rows |
| The update trigger adds a deferred reference to the row | 23503 at the commit | Succeeds | The trigger follows all actions, and `LateTriggerCheck` sees only its errors |
| A `BEFORE UPDATE` trigger adds a reference to the row, and handles `foreign_key_violation` | The handler runs | The insert succeeds | The same |

In 120 random schemas, 6 of 480 statements gave other audit rows. The rows of the other tables were equal. Release 0.4.0 gave other audit rows in those six too.

**Tests.** Three expected failures in `CascadeTriggerOrderTest`: `parentThatOnlyANewerForeignKeyReachesActsLast`, `deferredReferenceThatALateTriggerAddsToItsDeletedRowGivesNoViolation` and `handlerOfALateTriggerCatchesNoViolationOfItsDeletedRow`.
