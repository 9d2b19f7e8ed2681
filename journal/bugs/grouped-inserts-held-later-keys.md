# A pipelined batch held later keys while it waited

**Found by** an independent model tester (clients).

**Symptom.** Two clients that both wrote in key order got 40P01, if one sent its statements as a batch.

**Cause.** Pipelined plain inserts run as one statement, which locks all new keys before the first parent. Updates and upserts are never grouped.

**Fix.** A group [waits at most 20 ms](grouped-inserts-changed-timeouts.md), releases its locks, and lets its executions run separately. That change was made for timeouts, and ended this too:
on real nodes, about 20,000 sorted batches of inserts, upserts, updates and deletes, from four to six clients, gave no 40P01.

**Cost.** For those 20 ms, another session can wait for a key of a later execution.

**Test.** `InsertGroupTest.waitingExecutionHoldsNoKeyOfALaterOne` gives 40P01 without that limit.
