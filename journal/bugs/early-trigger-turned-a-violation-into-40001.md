# An early trigger turned a missing parent into 40001

**Found by** an independent model tester, with random triggers beside PostgreSQL 15: 8 of 1,600 statements.

**Symptom.** Under REPEATABLE READ, a write of a row without its parent got 40001 at every attempt if a trigger that precedes the foreign keys updated that row. PostgreSQL and release 0.4.0 give 23503.

**Cause.** The trigger's update checks the references that it keeps. `ReferenceCheck` took a missing parent for a concurrent delete, since `SnapshotParentCheck` normally has found it in the snapshot. But that check follows the trigger.

**Fix.** A kept reference that the transaction has written itself gives 23503. Had it been checked, its lock would have kept the parent.

**Cost.** If that parent was deleted after the snapshot, the error is 23503 and PostgreSQL's is 40001.

**Test.** `TriggerNameOrderTest.missingParentOfARowThatItsEarlyTriggerUpdatesIsNoSerializationFailure`.
