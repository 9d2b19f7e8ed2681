# A waiter that ran again acted on the rows that the holder had inserted

**Found by** independent model testers of recorded histories and of migrations.

**Symptom.** A waiting `UPDATE` or `DELETE` changed the holder's new rows if its table was altered during the wait, or if a leader
could not rule out that an absent row had got a new primary key.

**Cause.** Both run the statement again at a new snapshot, and the new attempt knew nothing of the first.

**Fix.** `OriginalTargets` keeps the creation stamps that the waiting attempt found, and its timestamp. A later attempt skips a newer
row with another stamp and lineage, if the first had found all targets in one scan without a join, subquery or sequence. Otherwise
such a row may be an updated target, and the statement fails with 40001 if a primary key may have changed.

**Still open.** After a schema change, such a statement still acts on the new row (`repeatedWaiterWithASubquerySkipsAnInsertedRow`).
So does any statement that has also waited for a table lock. A first version gave 40001 there too. A model tester showed that an
unrelated `CREATE TABLE` then failed a waiting batch delete (`waiterWithASubquerySurvivesUnrelatedDdl`), so that refusal was removed.

**Alternatives.** A new catalog version may not read the old snapshot (I18). Refusing every repeated waiter would fail mutexes
whenever a column is added. A first version missed deletes by a subquery's key, and autocommit statements that wait in a subquery.

A model tester found two regressions of the fix. A fully skipped batch ended the scan, which lost an update
(`repeatedWaiterContinuesAfterASkippedBatch`). A statement that began behind a migration got 40001 for that migration's new row; it
now acts on it, as in PostgreSQL (`waiterBehindAMigrationUpdatesItsNewRow`).

**Cost.** A set entry for each target row; the time was not measured. PostgreSQL needs no 40001, which
`waiterWithASubqueryNeedsNoRetryAfterAKeyUpdate` shows as an expected failure. A lineage has 24 bits, so an inserted row passes for one
of n moved targets with probability n / 2^24. A match among many new rows therefore gives 40001 too. The fix needs format version 4,
because older nodes keep no lineage. An autocommit statement that runs again after a deadlock or lost locks is not refused, nor is one
that has waited for a cascade.

**Test.** `RowLockRecheckTest.waitingScanSkipsAReplacementAfterAChangeOfItsTable` and
`RecentWritesTest.waiterKeepsItsSnapshotAfterKeyUpdatesOfOtherRowsInItsTable` failed before the fix.
`repeatedWaiterLeavesAnInsertedRow` and `repeatedWaiterFindsAnUpdatedRow` cover other statement forms.
