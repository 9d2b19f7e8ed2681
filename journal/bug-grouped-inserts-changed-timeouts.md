# Pipelined inserts did not keep their timeouts

**Found by** an independent model tester (clients and SQL).

| Symptom | Cause | Fix |
|---|---|---|
| A batch waited for twice its `lock_timeout` | After the group's 55P03, its executions ran again separately | 55P03 and 40P01 end the batch, at its first execution |
| 250 inserts with serial keys exceeded a `statement_timeout` that each met alone | A group has one timeout, and drew its sequence values one after another | Such inserts are [no longer grouped](bug-sequence-values-differed-in-inserts.md). Other groups still share one timeout, for one round of checks |

**Tests.** `InsertGroupTest.lockTimeoutEndsTheGroup` and `failedPipelineDrawsOneValueForEachExecution` failed before the fixes.
