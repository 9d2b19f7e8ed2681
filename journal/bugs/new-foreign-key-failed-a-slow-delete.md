# A new foreign key failed a slow DELETE at its commit

**Found by** an independent model tester of waiting statements. [An earlier fix](unrelated-ddl-starved-a-slow-update.md) had caused it.

**Symptom.** If a foreign key to its table changed while a block's `DELETE` was reading or waiting, `COMMIT` got 40001.

**Cause.** Its lock requests passed that version, since no delete was buffered yet. The statement then finished under the old foreign keys.

**Fix.** The fence counts the table of a delete lock as written, so the statement runs again.
A locking subquery can pass the version before any delete lock, so the first such lock compares the catalogs again.

**Cost.** A schema change of an ancestor or descendant table also repeats a `DELETE` that waits for a lock.

**Test.** `WaiterSnapshotTest.slowDeleteInABlockFollowsANewForeignKey` and `deleteThatWaitsInASubqueryFollowsANewForeignKey` failed before the fix.
