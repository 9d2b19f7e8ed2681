# Reads of all partitions without work for each

**Problem.** A global barrier and a whole-table `ORDER BY ... LIMIT` already sent one call to each event loop, but both ends then worked for each partition: a route, a confirmation, a barrier and a seek in storage.
Each barrier also delayed the commits of all tables. [Loop scans](../../docs/internals/snapshots.md#loop-scans) and table scopes replace that.

| Option | Verdict |
|---|---|
| **A roster that the sender keeps, with one confirmation for each set of followers** | Chosen. Leaderships change rarely, and a loop's partitions have few distinct sets of followers |
| **Bounds of each partition's keys, in the leader's memory** | Chosen. They need no format on disk, and losing them costs only time. A range with a start key, as in a keyset's later pages, still visits most partitions |
| One index for each node, across its partitions | Not built. Every move of a partition would have to rebuild it |
| **A barrier that names its tables** | Chosen for statements without functions. A delete counts for every table that its cascade can reach |
| Tables of a REPEATABLE READ block, added as it reads them | Not built. The instant has passed by then, so a later table's writes were not ordered |

[The figures](../../docs/performance.md#snapshots) compare it with 0.5.0. The debt of global barriers now hardly matters in `BarrierShareTest`: without it, the writer's rate is at most 0.05 lower. It may be removable.

## The busiest value

Splitting one value over several partitions was not built: every list and every cascade of that value would need all of them, and the reverse index's partition is where a parent's delete is ordered against new references.
Instead the leaders measure the relations of their largest partitions, `kindb status` names them, and [the limit is documented](../../docs/planning.md#the-busiest-value). The value itself is not reported.
