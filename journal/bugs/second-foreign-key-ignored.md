# A second foreign key beside a deferred one was ignored

**Found by** independent model testers of cascades and of schema changes.

**Symptom.** Beside a NO ACTION, INITIALLY DEFERRED key on the same columns, a newer CASCADE, SET NULL or RESTRICT key had no
effect: deletes were refused, or a child passed to a new parent.

**Cause.** Only the oldest such key acted. In PostgreSQL the newer key's trigger runs first if the older key's check is deferred.

**Fix.** `ConstraintTiming` selects the behavior of an edge, since it depends on `SET CONSTRAINTS`. The probe and the checks use
it. Partitions know nothing of that setting, so a delete that can reach such an action is expanded in the transaction.

**Cost.** While both keys exist, such a delete counts towards the transaction limit. No format changes.

**Test.** `second_foreign_key_on_same_columns.test`, which also runs on PostgreSQL and failed before the fix.
