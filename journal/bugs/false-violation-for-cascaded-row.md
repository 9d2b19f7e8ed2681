# COMMIT gave a false 23503 for a row that the block's own cascade deletes

**Found by** an independent model tester of recorded histories.

**Symptom.** A block inserted a task with a deferred reference to no user, and then deleted the task's workspace. PostgreSQL
commits.

**Cause.** The task lay below a stored project, so only the tombstone would delete it, and the check of new references did not
look for that.

**Fix.** Before it refuses a deferrable reference, `ReferenceCheck` walks the row's ancestors for a tombstone of its own
transaction.

**Cost.** That walk, for a missing parent only.

**Test.** `deferred_reference_of_cascaded_row.test`, which also runs on PostgreSQL and fails without the fix.
