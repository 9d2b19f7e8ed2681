# An empty query ended a pipeline without its commit

**Found by** an independent model tester (clients).

**Symptom.** An `INSERT` was executed without Sync, and followed by a Query such as `-- ping`. The session reported that it was idle, but a later error or `ROLLBACK` undid the insert.

**Cause.** Only the last statement of a Query committed the implicit transaction, and this one had none.

**Fix.** An empty Query commits too.

**Test.** `SessionCompatibilityTest.emptyQueryCommitsAPipeline` failed before the fix.
