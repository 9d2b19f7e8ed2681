# Design review

The review looked for wrong answers and lost data, files with several jobs, dependencies in both directions, logic written
twice, and dead code.

## What was read

| Extent | Main source |
|---|---|
| In full | `partition`, `kvclient`, `transaction`, `replication`, `control`, `server`, `cli`, `catalog`, `pgwire`, `runtime`, `storage.rocksdb`, and `sql` except `sql.ast` |
| As diffs | The later changes to those modules, from commit b298187 on. Among them are local cascade steps, range deletion, patches in blocks, `InsertPlan`, cached ranges and the followers' deferred commands |
| Not read | `sql.ast`, the interfaces in `storage`, `simulator`, most of `bench`, and the tests other than those changed below |

Tools supplied a search for repeated lines, the import graph between packages, and a scan of the class files for methods that
nothing calls. The last two ran before b298187. A first scan for dead code matched declarations in the source text, took calls
for declarations, and reported hundreds of live methods. The class files gave 15, of which generated codecs call two.

## Faults

| Fault | Fix | Test |
|---|---|---|
| Validating a reference to a UNIQUE key gave a false 23503 if the parent's primary key changed between the reads of its entry and its row | The scan repeats until it finds a holder, or only entries already known to be stale | `ValidationRaceTest` |
| A suspended portal survived `ROLLBACK TO SAVEPOINT`, and returned 5,991 rows where 5,990 remained | Portals that started after the savepoint are closed, as in PostgreSQL | `SessionTest` |
| The timeout for a lagging partition ran on across catalog versions, so a series of schema changes could fail a statement | It restarts at each version, within 60 s in all | `RetryScheduleTest` |
| `dump`, `restore` and `check` could not verify the server's certificate | `--sslmode` and `--sslrootcert` | `SecurityTest` |
| `control` allowed 32,768 partitions, and `FollowedTerms` holds 16,384 | One constant | None |

The reading missed a fault that simulator seed 11052445 then found. If a block moved a row into a subtree and deleted that subtree's
root, another client could add a RESTRICT child to the row between the probe and the commit. The child became an orphan.

## Cleanups

| Finding | Change |
|---|---|
| `ClientSession` mapped the protocol, ran simple queries, dispatched statements and timed them | `SimpleQueryRun`, `StatementDispatcher` and `StatementTimer` |
| `cli` and its subpackages imported each other | The shared classes are in `cli.client` |
| Four classes tested whether a referenced key had changed | `Edges.computeChangedPrefix` |
| Three searches of the ancestor graph | `AncestorGraph.listReachableNodes` |
| Three formatters of a failing row or key | `RowErrors`. Errors from referential actions now truncate long values, as the others did |
| Repeated tests of an index's kind, a key's timing and a delete's behavior | `IndexSchema.isUnique`, `ForeignKey.isDeferrable` and `DeleteBehavior.changesChildren` |
| Repeated code that waits for one event loop, or calls all of them | `LoopFutures` and `LoopCalls` |
| Two checksummed file formats, two key hashes, and two each of UTF-8 truncation and validation | `SealedCodec`, `Keys.computeHash` and `Utf8` |
| `WriteApplier.applyWrites` searched for a delete twice | One search |
| The giant-delete commands repeated their options and output, and six commands declared `--help` | `GiantOptions`, `DeleteTimes.formatText`, and inheritance from `Main` |
| Four tests built the same schema | `CatalogBuilder.createUniqueKeyReference` |
| Three methods and three SQLSTATEs had no use | Removed |
| Two unrelated classes were named `NodeMonitor` | The server's is `StatusCollector` |

## Left as it is

| Finding | Why |
|---|---|
| A running statement continues after its session loses an advisory lock | Stopping it reliably needs a condition in every commit, which would still not cover DDL. [SQL](../../docs/sql.md) states the limit |
| `RemovedKeyCheck` compares a reference's start with a key's removal in two ways | They use different statements: the one that left the key without any row, and the one that took it from the stored row. Both call `findReferenceStart` |
| Short repeats: releasing in `IntentSet` and `RowLeases`, waiting for a lock grant in `Participant` and `StepBatch`, the scan order in `KeyRange` and `MergedScan`, decoding a page in `control.scan`, and listing partition ids | A few lines each. A shared form would be no shorter |
| `InsertPlan` repeats the optimistic conditions of `ConstraintChecker` | It exists to avoid the write buffer. After a failed condition the checker decides |
| `replication`, `runtime` and `kvclient` each import a subpackage that imports them, and `NodeLauncher` names `Main` | One class that assembles or fronts the others is the cause each time. Between modules, `ArchitectureTest` enforces one direction |
| `Participant` and `RaftGroup` have over 350 lines each | Each is one protocol, whose transitions are easier to check side by side |
| Service ids are literals in the files that declare the services | A collision stops the node at start, so any test finds it |
| `Leadership`, `StoreIdentity` and `TransactionBlock` each name classes in two modules | Renaming them would touch many files, and the package tells them apart |
| Only tests call `Auditor.audit` and `ReplicaHost.getStatus` | They let tests audit on one loop and inspect a replica |
| Many methods have a one-word name, such as `propose` or `confirm` | Most are on a type that supplies the noun. They still depart from the rule of a verb and a noun |

## The review before release 0.2.0

A model that had written none of the code reviewed the changes since c05cbfea, about 32,000 added lines. It searched all of them for repeated lines, unused
declarations, package cycles and vocabulary, but read only a few of the largest classes. So it says little about logic that is written twice in different words.

| Finding | Change |
|---|---|
| `KeyReader` had 528 lines, and sent requests, chose read times and assembled rows | `ReadSender` holds the restart state, which had kept the file together. `SnapshotReader` chooses the time and the replica |
| Each change of a primary key scanned the table's columns for an unpublished one | `TableSchema.hasUnpublishedColumn` |
| `sql.parser` and `sql.type` imported each other | `Utf8` is in `sql.text` |
| Two workloads ran and counted a schema change alike | `Client.applySchemaChange` |
| `RowLockTest` had 717 lines | `RepeatableReadLockTest` and `RowLockReleaseTest` have a topic each |

I deleted `ByteWriter.writeDouble` and `ByteReader.readDouble`, which no source file calls. Everything compiled, and the simulator then failed with `NoSuchMethodError`, because
generated codecs call them by name. They are back, with a comment.

| Left as it is | Why |
|---|---|
| The tests of `control` and `transaction` repeat three stubs of `RowEvaluator` | Sharing them needs a test jar or a new module |
| `TransactionLocks` contains `Acquisition`, and `BodyAttempt` implements all of `RowAccess`; each has over 400 lines | `Acquisition` shares the lock numbers and the current wait with its owner. It should be the next to split |
| `kvclient` and `kvclient.lock` import each other, as do `cli` and `cli.cluster` | The cycles are inside one module |
