# SET NULL ran one transaction for each row

**Found by** an independent model tester of stress. With an index on `(project_id, assignee_id)`, 3,000,000 references were not cleared after 100 s, and `rows_done` hardly moved.

**Cause.** The row's new entry is in another partition, so each step was a lock request and a commit of its own. Its row was not counted.

**Fix.** `SetNullQueue` groups up to 4,096 steps of a level into one transaction, and counts their rows. A locked row gets a transaction of its own.
Writing the new entry first, without a transaction, was rejected: until the row follows, that entry looks stale and may be removed.

**Cost.** If a participant becomes unavailable, all rows of its transaction stay prepared, and not only those with an entry there. The size returns to one after a failure.

**A failed attempt.** The 3,000,000 rows still took 53 and 61 s at a load average of 82 on 32 cores. The sender's loop ran for 31 s of that, and waited for a CPU for 17 and 23 s.
Running the transactions on the loops that lead the rows lowered its 31 s to 26 s. But it raised the total of the six loops from 123 to 139 s, and took the same 61 s side by side. It was removed.

**Test.** `CascadeProgressTest.setNullStepsShareTransactions`: 5,000 rows took 9,205 prepare requests, and now take fewer than 1,000.
