# The memory of a commit is admitted at its leader

**Problem.** Independent model testers stopped nodes with seven kinds of DELETE and UPDATE. In each, something was added to a write after the gateway had admitted it: undo pages, the change log's old rows,
the rows of a tree, or index entries. Two releases had counted each such collection at its caller, and each new feature had forgotten one.

**Decision.** One place admits every commit: `CommitMemory`, in the leader's evaluation. It counts the rows that were read, and three times `Mutation.estimateEncodedBytes`, an upper bound that a test compares with the real encoding.
So a new field of a mutation is counted without a change of the rule. Steps use the same count, and wait instead of failing. [Memory](../../docs/internals/memory.md#commits) has the limits.

| Option | Verdict |
|---|---|
| Count in `Leadership.flushProposals`, which sees every encoded entry | Too late: the entry exists by then, and its vote cannot be taken back |
| Count at the gateway | It knows neither the rows of a delete by keys or of a tree, nor whether a partition has a slot |
| Require an account in every `CommitRequest` | Not built. Of its nine builders, only the tree search and the import lacked a bound, and the leader's rule covers any later one |
| A limit for each event loop, as `PreparedBudget` has | A transaction may lie in one partition, so the limit would shrink with the number of loops |
| Stage a large delete's undo pages before its vote, as `SubtreeCopier` does | It would keep the old size of a delete without a slot. Not built: a slot's old rows need the refusal anyway, and a second path would have to repeat the rules of undo |

## The limit

The first limit was half of the budget plus 96 MiB, chosen so that the 60 MB that used to succeed on a node of 1 GB still did. That guess was wrong. It passed all the testers' scripts, which delete one at a time.
With six concurrent deletes at the limit, a node held the rows of two clients, its own commit, and the entries of two other leaders: about nine times the rows.

Three nodes, concurrent deletes of one partition each, through all gateways. The clients repeated 40001 up to five times.

| Memory | Limit | Deletes | Result |
|---|---|---|---|
| 1 GB | Half plus 96 MiB | 1 of 57 MiB | Committed |
| 1 GB | Half plus 96 MiB | 6 of 58 MiB | One node exited |
| 1 GB | Half plus 16 MiB | 9 of 38.5 MiB, in two runs | All committed |
| 1 GB | Half plus 16 MiB | 9 of 21 MiB, with a slot | All committed |
| 512 MB | Half plus 16 MiB | 9 of 13 MiB | All committed |
| 2 GB | Half plus 16 MiB | 6 of 89 MiB, and 6 of 50 MiB with a slot | All committed |

It cannot be below half of the budget, which the gateway's largest write needs. A follower still admits nothing, so the bound on its heap is measured and not proven.

Two deletes of 80 MiB in all partitions then refused each other until both got 40001. So the oldest refused transaction now has priority, as in `PreparedBudget`.

## Cost

`bench mix --rate 3000` and `bench giant --descendants 150000`, on three nodes of 1 GB that shared four CPUs of a busy machine with the generator. The runs alternated, and the new version had other fixes too.

| | 0.4.0 | With the admission |
|---|---|---|
| Server CPU for each request, µs | 558, 556, 559 | 568, 517, 563 |
| p50 of `delete_task`, ms | 3.7, 3.8, 3.5 | 4.0, 3.3, 3.7 |
| p99 of all requests, ms | 7.1, 5.7, 6.0 | 6.1, 5.4, 7.9 |
| The large delete, s | 4.2, 3.8, 4.1 | 4.1, 3.5, 4.1 |
