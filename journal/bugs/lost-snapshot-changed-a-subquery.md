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

**Cost.** Such a waiter gets 40001 even if its inputs are unchanged, as in two cases of `WaiterSnapshotTest.waiterUsesNoValueThatAMigrationHasFilled`.
During a rolling upgrade, the delete of an awaited row is enough to lose the snapshot.

**Test.** `LostWaiterSnapshotTest.subqueryKeepsItsResultAfterANodeHasStopped` and `waiterUsesNoInputOfTheNewSnapshot` failed before the fix.

**Open.** An independent model tester (fixes of waiters) noted that this refusal also follows an added and filled column, which 0.2.0 promised that a transaction survives.
`WaiterSnapshotTest.waiterWithAJoinSurvivesAFilledColumn` is expected to fail.

**Failed attempt.** 3952562e planned such a waiter without the new columns of the tables that it does not lock. Its target kept them, so one statement had two schemas.
An independent model tester (check of the fills) showed that `DELETE FROM t USING u WHERE u.id = t.id AND to_jsonb(u) <> to_jsonb(t)` then deleted every row, once both tables had gained a column.
It was undone, since 40001 loses nothing. Hiding the target's new columns too was not tried. `WaiterSnapshotTest.waiterComparesWholeRowsUnderOneSchema` fails with that attempt.
