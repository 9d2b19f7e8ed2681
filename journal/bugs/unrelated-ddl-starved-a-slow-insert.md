# Unrelated DDL starved a slow INSERT

**Found by** an independent model tester of waiting statements.

**Symptom.** An autocommit `INSERT ... SELECT` of 2 s did not end while another session created a table every second.

**Cause.** The commit of an `InsertPlan` had no confirmed fence, so each new catalog version repeated the statement.

**Fix.** After one such repetition, an insert that reads takes the general commit path, which passes unrelated versions.

**Cost.** That attempt buffers its rows; not measured.

**Test.** `WaiterSnapshotTest.slowInsertOutlastsFrequentUnrelatedSchemaChanges` failed before the fix.
