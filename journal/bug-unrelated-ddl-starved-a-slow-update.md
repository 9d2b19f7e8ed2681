# Unrelated DDL starved a slow UPDATE

**Found by** an independent model tester of waiting statements, as a stall of a join with 4,000 duplicate keys.

**Symptom.** An `UPDATE` whose reads took longer than the interval between unrelated schema changes ran until its `statement_timeout`.

**Cause.** Its reads outlasted those changes. Its first lock request and its commit each had a fence of their own, which no partition
had confirmed yet. So a newer catalog version repeated the whole statement.

**Fix.** A read that has confirmed the attempt's catalog version also confirms both fences. They then pass the versions that
change none of the statement's locked or written tables, their relatives, or any privilege.

**Cost.** No further request.

**Still open.** With a correlated `EXISTS` for each of the 4,000 joined rows, and four clients that ran DDL on three cores, one case still
reached its timeout of 25 s. Its cause is not confirmed.

**Test.** `WaiterSnapshotTest.slowUpdateOutlastsFrequentUnrelatedSchemaChanges` failed before the fix.
