# A waiter evaluated its subqueries at a new snapshot

**Found by** an independent model tester's random comparison with PostgreSQL.

**Symptom.** After `CREATE INDEX` during its wait, an `UPDATE` with a subquery skipped an original target without an error, or got 40001.

**Cause.** Its new plan scanned the new index, which has no entries at the first snapshot. At the new one, the subquery had another result.

**Fix.** That attempt is planned without scans of new indexes (`Schema.restrictScansTo`), and keeps its snapshot. Its writes
maintain them. A table that has also lost an index is exempt, since the plan could become a full scan.

**Cost.** The statement is planned once more, and does not profit from the index; not measured.

**Test.** `WaiterSnapshotTest.subqueryKeepsItsSnapshotAcrossANewIndex` failed before the fix. The tests that lost a snapshot through
`CREATE INDEX` now also drop an index, and assert the same results.

## Other losses of the snapshot

**Symptom.** After the stop of a node, a waiter still skipped a target, or assigned a value of the new snapshot.

**Cause.** It checked only the rows that it wrote, and not those that selected them or supplied their values.

**Fix.** At a new snapshot, the statement gets 40001 if it reads a relation without locking it, if a locking clause selects a changed row that it had not
selected before, or if a changed target would be joined to a row again. Plain statements and queue consumers continue.

**Rejected.** Refusing only if an original target is missing. A statement can wait before it has found all targets or evaluated its assignments.

**Cost.** Such a waiter gets 40001 even if its inputs are unchanged, as in one case of `WaiterSnapshotTest.waiterUsesNoValueThatAMigrationHasFilled`.
During a rolling upgrade, the delete of an awaited row is enough to lose the snapshot.

**Test.** `LostWaiterSnapshotTest.subqueryKeepsItsResultAfterANodeHasStopped` and `waiterUsesNoInputOfTheNewSnapshot` failed before the fix.

## A new column under `*`

**Found by** an independent model tester (fixes of waiters).

**Symptom.** That refusal also followed an added column of a joined table, which 0.2.0 promised that a transaction survives.

**Cause.** The new plan expanded `*` to that column, whose fill the first snapshot lacks.

**Fix.** That attempt is planned without the new columns of the tables that it does not lock, and keeps its snapshot. It returns the columns that the statement began with, where 0.2.0 added the new one.
A table that has also lost or renamed a column is exempt, since the statement may name the new one.

**Test.** `WaiterSnapshotTest.waiterWithAJoinSurvivesAFilledColumn` failed before the fix.
