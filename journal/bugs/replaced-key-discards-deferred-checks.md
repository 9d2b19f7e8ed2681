# Replacing a deferred foreign key as NOT VALID discarded its pending checks

Found by an independent model tester (clients).

**Symptom.** Under a deferred key, a block deleted a referenced row or wrote an orphan, dropped the key and added it again as `NOT VALID`. It committed the orphan, as in 0.2.0. PostgreSQL refuses the drop with 55006.

**Cause.** The commit derives its checks from the keys of the final catalog, and a `NOT VALID` key exempts all earlier writes.

**Fix.** `DroppedKeyChecks` records the pending values at the drop. `COMMIT` and `SET CONSTRAINTS` check them against each `NOT VALID` key between the same columns, whether it was added before or after the drop. `ROLLBACK TO` discards the values of the drops that it undoes.

**Rejected.** Running the checks at the drop, or giving 55006, would fail blocks that commit on 0.2.0: those that only drop the key, its column or its table, and those that repair the violation later.

**Open.** If a key column changes its type after the drop, the checks are still discarded. The recorded values have the old type, and a `USING` expression cannot be applied to them without their rows.
A tester of the fix found that they are also lost after a `TRUNCATE`, or a rewrite of a table that the block created or truncated, whose new id is not matched. Neither fix was attempted.

**Regressions.** The checks counted held locks twice, which gave a valid block 54000, and is fixed (`pendingChecksCountHeldLocksOnce`). Checks that had already run count as pending, which can give a needless 23503, and is open (`completedCheckIsNotRepeated`).

**Cost.** One pass over the write buffer for each dropped deferred key. Not measured.

**Test.** `DroppedKeyCheckTest`, where the open cases are expected to fail.

**Replaced.** Pending checks now [run before the DDL](../design/deferred-checks-before-ddl.md).
