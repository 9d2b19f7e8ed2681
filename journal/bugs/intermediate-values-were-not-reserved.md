# Four kinds of intermediate values could exhaust the heap

**Found by** an independent model tester (clients and connectors).

**Symptom.** `SELECT task_id, max(body) FROM comments GROUP BY task_id` over 100,000 rows of 5 kB ended a 1 GB node. So did three synthetic queries.

| Retained without a reservation | Fix |
|---|---|
| The current `min`, `max` or sum of each group | The group reserves the size of its largest state |
| The computed keys of a hash join | Each distinct key is reserved |
| The arguments of the set-returning calls of a whole batch | One row's calls are evaluated at a time, as in PostgreSQL |
| The results of correlated subqueries, while up to 64 rows wait for another value | A result above 16 kB is reserved until its row ends. A refused row releases its results, and runs again alone |

Reserving the largest input of `max` would have been simpler, but refuses groups whose extremum is small.

**Regression.** An independent model tester found `unnest((subquery))` five times slower with one row at a time. Since arguments are now reserved, such rows run concurrently again
unless they have effects or a limit. `OperatorMemoryTest.subqueriesOfASetCallRunConcurrently` failed before that.

**Test.** In `RefusedRowsTest`, the last two cases of `refusesRetainedValuesBeyondTheShare`, `setCallsAreEvaluatedForOneRowAtATime` and `waitingRowsCountTheResultsOfTheirSubqueries` failed before the fix.
