# Spilling to disk

**Problem.** A sort, grouping or hash join that exceeded an eighth of the node's memory budget gave 54000.

**Decision.** There is one disk algorithm, an external merge sort. Each hash operator keeps what fits in memory, and sorts only the rest.

| Operator | The rest | Why not hash partitions |
|---|---|---|
| Grouping | Rows of groups that are not in the table are sorted by key, and aggregated one group at a time | They need recursion, and a second mechanism |
| `DISTINCT` | Sorted by key, and the first of each sorted back by its position | It runs above the query's sort, and must keep that order |
| Hash join | Sorted by key into blocks of 8 kB, whose last keys stay in memory. Each left row reads its blocks | Plans rely on a join keeping the order of its left rows, and on `LIMIT` stopping it early |

The price is one read for each left row of a large join. A loop's file operations run in batches on one worker thread, so that queries cannot occupy the threads that sync the log.
Spilling stops at 5 GiB of free disk, above the reserve at which writes are refused.

**Not done.** Windows, full joins, set operations other than `UNION`, and materialized `WITH` items. Space within a file is not reused between merge passes.
