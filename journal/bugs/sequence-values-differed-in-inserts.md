# Inserts drew other sequence values than in PostgreSQL

**Found by** an independent model tester (clients and connectors). Both were first only documented.

| Symptom | Cause | Fix | Test, which failed before |
|---|---|---|---|
| In a pipeline of `INSERT`s of which one fails, the earlier ones returned higher serial values, and could miss a 23505 | The pipeline ran as one statement, and after a failure again one by one | An insert that calls a sequence is not grouped | `InsertGroupTest.failedPipelineDrawsOneValueForEachExecution` |
| In a multi-row `VALUES`, a `nextval` or `currval` and a default on the same sequence exchanged values | Each row was evaluated in the order of the table's columns | The listed values come first, as written | `values_call_order.test`, which also runs on PostgreSQL |

**Not chosen.** Reusing the group's values in the second run would still skip those of the executions after the failed one.

**Cost.** Such a pipeline takes one more round trip for each row. 500 inserts with a serial key and a foreign key took a median of 1.6 s instead of 0.6 s,
in eight runs of each build, not alternated, with three nodes on three cores of a busy machine. Explicit or UUID keys, multi-row `VALUES` and `COPY` are not affected.
