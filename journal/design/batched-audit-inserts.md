# Batched inserts of AFTER triggers

**Problem.** A cascade with an audit row for each of 500,000 rows held its locks for 189 s. Each firing waited for `nextval`, and then for the lock and the check of its new key.

| Option | Verdict |
|---|---|
| Run the firings concurrently | Not built. The ids would lose the firings' order, and a nested statement needs the write buffer to itself |
| Reserve sequence values in advance | Not built. It saves one of the two round trips, and leaves gaps that PostgreSQL lacks |
| Rewrite a body of one INSERT as one statement for all rows | Not built. Real audit functions branch on `TG_OP`, and have `SET search_path` |
| **Interpret each firing as before, and postpone only the write** | Chosen |

A firing computes its row at once, with its own settings, user and clock. `InsertBatch` keeps up to 1,024 rows or 256 kB of one `InsertTemplate`. It draws their sequence values and writes them as one nested statement.
Anything that could see the delay writes the batch first: a statement with a table, sequence or function, an `EXCEPTION` block, an error, and the end of the firings. A self-referencing table is excluded, since a row could reference a later one.

## Measurements

Three nodes with one loop each shared three CPUs, at a load average of 40 to 65 on 32 cores. The audit row has a `bigserial` key and `to_jsonb(OLD)`. Each committed run had consecutive ids and every row once.

| Case | Before: DELETE, COMMIT, s | After: DELETE, COMMIT, s |
|---|---|---|
| 100,000 children of one row, 12 partitions, alternately | 43.3, 3.1; 40.8, 3.5; 41.8, 3.1 | 6.4, 3.1; 5.8, 3.1; 5.5, 2.1 |
| 50,000 tasks and 450,000 comments, 64 partitions, one run | 189 in all, earlier and on four CPUs | 26.3, 17.8 |
| 500,000 children of one row, 12 partitions | 175, then 40001 | 21.2 and 20.5, then 40001 |

In the last case one partition has all 500,000 entries. Its commit lost the locks with either build, which [a later change](../bugs/huge-delete-lost-its-locks-in-a-pause.md) addresses.

## What remains

A trigger with two inserts, an upsert, `RETURNING` or a handler still takes its round trips for each row. Two batches would have to keep their order on a shared sequence or key.
After a violation, the batch has drawn more sequence values than PostgreSQL would, as an INSERT of several rows does.

**Tests.** `InsertBatchTest`, and `trigger_insert_batches.test`, which also runs on PostgreSQL.
