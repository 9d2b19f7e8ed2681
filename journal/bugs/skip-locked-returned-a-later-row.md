# SKIP LOCKED returned a row that its statement could not see

**Symptom.** While producers inserted at the head of a long queue, `UPDATE jobs ... WHERE id = (SELECT ... SKIP LOCKED)` changed no row in 35 of 671 claims. No release had the bug.

**Cause.** To avoid read restarts, the subquery read the rows of its index entries in their newest versions. The argument was that the lock returns the newest version anyway.
But entries have no versions, so it also found a job that was inserted after the snapshot. The outer `UPDATE` did not see that row.

**Fix.** The subquery reads at the statement's snapshot again. Skipping each row that is newer than the snapshot was rejected: a job that was acknowledged before the statement began
can have a later timestamp, and a non-key update does not block `FOR KEY SHARE`. The queue [loses a third of its rate](../design/ordered-indexes.md#job-queues) in the simulator.

**Why the test missed it.** It had workers, but no producers. `JobQueueTest.claimIsNeverEmptyWhileJobsAreInsertedAtTheHead` has both.
