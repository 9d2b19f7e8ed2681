# A waiter evaluated its subqueries at a new snapshot

**Found by** an independent model tester's random comparison with PostgreSQL.

**Symptom.** After `CREATE INDEX` during its wait, an `UPDATE` with a subquery skipped an original target without an error, or got 40001.

**Cause.** Its new plan scanned the new index, which has no entries at the first snapshot. At the new one, the subquery had another result.

**Fix.** That attempt is planned without scans of new indexes (`Schema.restrictScansTo`), and keeps its snapshot. Its writes
maintain them. A table that has also lost an index is exempt, since the plan could become a full scan.

**Cost.** The statement is planned once more, and does not profit from the index; not measured.

**Still open.** A waiter that loses its snapshot for another reason, such as the stop of a node, can still skip a target. Its result is
that of a statement that began after the wait. `LostWaiterSnapshotTest.subqueryKeepsItsResultAfterANodeHasStopped` is expected to fail.

**Failed attempt.** Giving 40001 to every such statement that reads unlocked rows passes that test. It also fails waiters that
have correct results beside a migration, as in two cases of `WaiterSnapshotTest.waiterUsesNoValueThatAMigrationHasFilled`.
Refusing only if an original target is missing was not tried; it must tell a deleted target from a skipped one.

**Test.** `WaiterSnapshotTest.subqueryKeepsItsSnapshotAcrossANewIndex` failed before the fix. The tests that lost a snapshot through
`CREATE INDEX` now also drop an index, and assert the same results.
