# Collections that grow with client input or with time

After testers had exhausted the heap in more than a dozen ways, we listed the map, set and queue fields of a node's modules. The gateway's collections were read in the code.
Those of partitions and the runtime were checked only by their limits and docs. Every operator of the executor was then read in full. Elsewhere, lists, local variables and the control plane's own state were not searched.
A class in backticks is one of the [memory budget](../../docs/internals/memory.md).

| Collection | Bound | Test |
|---|---|---|
| Connections | 16,384, each with 128 kB uncounted for each reservation | Tried on real nodes |
| Queued messages | 256 kB and one message; `client_input` | `LimitsTest`, `ClientTimeoutTest` |
| Unsent results | `client_output`; a limit on one row | `ClientTimeoutTest`, `ValueMemoryTest` |
| Prepared statements | 10,000; `sessions` | `SessionMemoryTest` |
| Settings, savepoints | 256 and 100,000; `sessions` | `SessionMemoryTest` |
| Stale entries; the keys of steps, backfills, fills and read locks | [Bytes](../bugs/batches-did-not-count-long-keys.md); `cascades`, `write_buffers` | `LongKeyTest` |
| Portals, cursors, results of grouped inserts | 1,000, 1,000 and 256; `scans`, `sorts` | `SessionMemoryTest`, `PortalTest` |
| The constants of a paused cursor's plan | `scans` | `SessionMemoryTest` |
| Syntax trees and plans | 4 to 32 MiB on each loop, and two catalogs; evicts | `SessionMemoryTest` |
| Rows of `VALUES` | The limit on tokens | `ValueMemoryTest`, `LimitsTest` |
| The parser's predictions | 600,000 configurations; is replaced | `PredictionCacheTest` |
| Compiled patterns | 100,000 states; evicts | `RegexLimitsTest`, for one pattern |
| Elements and digits of an array or JSON value | 64 MiB; `DigitCounter` | `ValueMemoryTest` |
| The line of a COPY | `scans` | `ValueMemoryTest` |
| Sorts, hash tables, value sets, `RETURNING` rows | `sorts` | `WideRowTest` |
| Scanned and computed batches, window results | `scans`, `reads` | `WideRowTest`, `ValueMemoryTest` |
| States of aggregates, keys of hash joins, results of subqueries | `sorts` | `RefusedRowsTest`, `OperatorMemoryTest` |
| Candidates of `IN` and `= ANY`, and the keys made of them | One set for each condition; `scans` | `OperatorMemoryTest` |
| Arguments of set-returning calls, nested projections, results of long and volatile calls | `scans` | `OperatorMemoryTest` |
| Sources that a join opens ahead | 64 rows, 256 ranges and 1 MiB | `OperatorMemoryTest`, for the bytes |
| Search keys and the bounds of ranges | 8 kB for a lookup; `scans` | `OperatorMemoryTest` |
| Queued long calls | One for each statement | `OperatorMemoryTest` |
| The arrays of joined rows | 131,072 values in a batch | `OperatorMemoryTest` |
| Computed operands of a call, padding of an array | The share of `scans` or 33 MiB; 32 MiB | `OperatorMemoryTest` |
| Folded casts, literals with exponents | 64 kB; 2 MiB beside the largest. The plan cache counts both | `OperatorMemoryTest` |
| Copies of a transaction's rows for its scans | `scans` | `OperatorMemoryTest` |
| The rows of system relations | Computed when they are read; `catalog_rows` | `OperatorMemoryTest` |
| Parents that an audit reads | Dropped on arrival; `reads` | `WideParentTest` |
| Notices | One for each statement or named object of a query | Tried on a real node, with 45,000 |
| Advisory locks | 1,000 for each session | `AdvisoryLockTest` |
| Sequence values of a session or node | One entry for each sequence that it has used, even if that was dropped | None |
| Writes, decoded rows, index entries, row locks | 300,000 rows; `write_buffers` | `TransactionMemoryTest`, `WriteMemoryTest` |
| Rows of `ON CONFLICT`, checks and expanded actions | `write_buffers` | `TransactionMemoryTest` |
| Keys that a probe has visited | 2,000,000; `write_buffers` | `TransactionMemoryTest` |
| Keys that a probe reaches on very many paths | 2 MiB; is cleared | `ProbePathCountTest`, for its use |
| Ancestors that checks are reading, and their locks | [`ancestors`](../bugs/ancestor-walks-exhausted-the-heap.md), `ancestor_waits`, `write_buffers` | `AncestorMemoryTest` |
| Before-images | A sixteenth of the budget; evicts | `SnapshotReadTest` |
| Pinned snapshots | 1,024 on each loop; `snapshots` | `PinnedSnapshotMemoryTest` |
| Reads that wait for the disk | `disk_queue` | `ReadRetentionTest` |
| Prepared transactions, commits | `prepared`, `commits` | `PreparedBudgetTest`, `WideRowTest` |
| Outcomes, recent writes | 5 to 30 s | `OutcomeHorizonTest`, `RecentWritesTest` |
| Tombstones and steps | Spilled to disk; `cascades` | `CascadeMemoryTest` |
| The catalog, its jobs and deltas | An eighth, a third and a sixteenth of the budget | `CatalogSizeTest`, `ImageStoreTest` |
| Latency history, log output | 60 intervals; 1 MiB | `LatencyHistoryTest`, `QueuedOutputStreamTest` |

## Bounded only by count

Each was tried once on nodes of 512 MB. Two others that were in this list ended the node, and are fixed: [system relations](../bugs/system-relations-exhausted-the-heap.md) and [an audit's parents](../bugs/check-retained-wide-parents.md).

| Collection | What is missing |
|---|---|
| Row locks at a leader | [Each partition has a limit](../bugs/row-locks-exhausted-a-leader.md), but a node's partitions share none |
| The ancestors of one walk | At most 300,000, of which one share of `ancestors` is reserved. A loaded graph is not reserved while its rows are read again, or locked without a wait |
| The pages and paths of a delete's probe | 16,384 entries in a round, whose rows are not reserved |
| The shared copy of a transaction's rows | One for each statement and index, of 32 bytes a row and the index keys |
| The catalog version of a paused cursor | One for each cursor |

## The limits on real nodes

On one node of 512 MB and one of 1 GB, 44 cases tried the size and count limits of [the SQL reference](../../docs/sql.md#limits), at about the limit and at ten times that. Connections were opened only up to
the first refusal. Three cases [ended a node](../bugs/single-query-stops-node.md), and pass since their fix. After each case the node answered, and all reservations were zero.
Ten connections with 512 prepared `IN` lists of up to 5,000 parameters, the default cache of pgx, fit the 1 GB node. The smaller one refused the 1,540th statement.

Later, 65 cases tried every row of that table on three-node clusters, at about the limit and at ten times that. The rows that a delete searches were loaded only up to 2.1 million, and looked-up rows up to 256 MiB.

| Memory | At the limit: accepted, refused | At ten times: accepted, refused |
|---|---|---|
| 512 MB | 57, 8 | 1 (a truncated identifier), 64 |
| 1 GB | 60, 5 | 1, 64 |

No node exited, each always answered within 2.7 s, and all reservations returned to zero. The slowest refusal took 12.6 s, for a delete that first searched a tree.
Earlier runs found [a blocked event loop](../bugs/ddl-of-a-block-blocked-the-event-loop.md) and [a wrong SQLSTATE](../bugs/statement-competes-with-itself-for-memory.md).

An idle cursor `WITH HOLD` [keeps its reserved memory](../bugs/idle-held-cursors-refused-sorts.md) without a timeout.
