# Pipelined inserts did not keep their timeouts

**Found by** an independent model tester (clients and SQL).

| Symptom | Cause | Fix |
|---|---|---|
| A batch waited for twice its `lock_timeout` | After the group's 55P03, its executions ran again separately | 55P03 and 40P01 end the batch, at its first execution |
| 250 inserts with serial keys exceeded a `statement_timeout` that each met alone | A group has one timeout, and drew its sequence values one after another | Such inserts are [no longer grouped](sequence-values-differed-in-inserts.md). Other groups still share one timeout, for one round of checks |

**Tests.** `InsertGroupTest.lockTimeoutEndsTheGroup` and `failedPipelineDrawsOneValueForEachExecution` failed before the fixes.

**Later.** The first fix gave 55P03 and 40P01 to an execution that had not waited. A group now waits at most 20 ms for a lock, and then its executions run separately, with the session's timeouts.
The cost: a batch that meets a longer wait takes one round trip for each execution, and a timeout comes 20 ms later. `InsertGroupTest.lockTimeoutBelongsToTheWaitingExecutionAndElapsesOnce` replaces
`lockTimeoutEndsTheGroup`. It and `deadlockBelongsToTheWaitingExecution` failed before this fix.
