# A waiter that ran again acted on the rows that the holder had inserted

**Found by** independent model testers of recorded histories and of migrations.

**Symptom.** A waiting `UPDATE` or `DELETE` changed rows that were inserted, or began to match, during its wait.

**Cause.** It ran again at a new snapshot: after a schema change, a table lock, a deadlock or a possible primary-key update, and
when a read after the wait restarted an uncertain snapshot.

**Fix.** Two rules, in `TargetSnapshot`, which do not depend on the reason for the retry or the form of the statement:

1. A statement that has waited runs again at the same snapshot. It makes that snapshot certain before it waits, so that it stays
   readable. Only a plain scan or lookup that has found all its targets needs no such step.
2. An attempt that cannot read that snapshot writes only rows with the whole creation stamp of an original target. Another row
   gives 40001, or is skipped after a plain scan. The 24 bits of a lineage now serve only to prove that a row is no target.

A waiter behind a migration of its table starts anew, as in PostgreSQL, so a leader now reports such holders. A waiter also
[follows a new primary key](waiter-lost-a-moved-row.md) without running again.

**Failed attempts.** The first fix took a new snapshot and skipped unknown rows. With a subquery or join, the new snapshot may
lack an original target, so those statements stayed unprotected. Giving them 40001 made an unrelated `CREATE TABLE` fail a waiting
batch delete (`waiterWithASubquerySurvivesUnrelatedDdl`). A model tester found two more regressions of that fix: a fully skipped batch ended the scan
(`repeatedWaiterContinuesAfterASkippedBatch`), and a statement behind a migration got 40001 for that migration's new row
(`waiterBehindAMigrationUpdatesItsNewRow`). A first version of the present fix missed the optimistic attempt of an autocommit
statement, which can wait in a locking subquery.

**Alternative.** Carrying the old plan's writes to the new catalog needs its own privilege check, row conversion and validation,
and covers only schema changes.

**Cost.** A contended statement with a join, subquery or sequence runs once more, observes every partition's clock, and pins its
snapshot if it waits for over a second. So it needs every partition, and may draw from its sequences again. Each locked target takes two set entries.
In one 20 s run of each version, with 16 clients and frequent DDL on three shared cores, three contended statements of that kind
completed 2,195 times instead of 2,919, and plain inserts beside them 4,842 times instead of 6,080. No statement failed.
A statement whose snapshot is lost can get 40001 where it succeeded before.

**Test.** `WaiterSnapshotTest` and `RowLockRecheckTest.repeatedWaiterWithASubquerySkipsAnInsertedRow` failed before the fix.
