# Queue consumers without SKIP LOCKED starved

**Found by** an independent model tester of waiting statements.

**Symptom.** Of 16 clients that repeated `UPDATE ... WHERE id = (SELECT ... LIMIT 1 FOR UPDATE)` for 20 s, ten finished one statement.

**Cause.** A consumer locked and rechecked each candidate of its snapshot in a round trip of its own. The others finished jobs
as fast, so it never reached the head of the queue, and its locks held up those behind it.

**Fix.** After four consecutive rows have failed their recheck, `LockRows` probes and reads up to 256 together. It drops those whose
committed versions no longer qualify. In one run of the same load on three cores, each consumer finished 45 to 77 jobs, and the longest statement took 3.4 s.

**Failed attempt.** Dropping only free rows changed nothing: the consumers at the head keep their locks on the rows that they have skipped.

**Cost.** Unlike in PostgreSQL, the dropped rows are not locked, so an uncommitted write that makes one qualify again is not awaited. A clause that locks several tables, or whose condition is volatile or has
side effects, still takes each row singly.

**Test.** `RowLockRecheckTest.queueConsumerPassesFinishedJobsInBatches` failed before the fix.
