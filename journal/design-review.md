# Design review

## Method

The review looked for files with several jobs, dependencies in both directions, logic written twice and dead code. It used a
search for repeated lines, the import graph between packages, and a scan of the class files for methods that nothing calls. Of
the largest files, `ClientSession` and `KeyReader` were read in full, and `Participant`, `RaftGroup` and `GroupReplica` by
their comments and methods. It was not a line-by-line reading of every module.

A first scan for dead code matched declarations in the source text, took calls for declarations, and reported hundreds of
live methods. The class files gave 15. Two of those, `readDouble` and `writeDouble`, are called by generated codecs.

## Changed

| Finding | Change |
|---|---|
| `ClientSession` mapped the protocol, ran simple queries, dispatched statements and timed them | `SimpleQueryRun`, `StatementDispatcher` and `StatementTimer` |
| Three methods and three SQLSTATEs without a use, and a factory that one test used | Removed |
| `--help` was declared in six commands | Inherited from `Main` |
| Waiting for an event loop from another thread was written three times | `LoopFutures` |
| `cli` and its subpackages imported each other | The shared classes moved to `cli.client` |
| Two unrelated classes were named `NodeMonitor` | The server's is `StatusCollector` |
| Five everyday words in comments and names | Replaced |

## Left as it is

| Finding | Why |
|---|---|
| 339 pairs of similar lines | 327 match only in shape, mostly declarations of records, options and constructors. The identical ones that were opened are test schemas, getters and calls of a shared method |
| `replication`, `runtime` and `txn` each import a subpackage that imports them, and `NodeLauncher` names `Main` | One class that assembles or fronts the others is the cause each time. Between modules, `ArchitectureTest` enforces one direction |
| `KeyReader` (347 lines) both reads keys and establishes the snapshot | The two share the restart state. It should be the next file to split |
| `Participant` (358 lines) and `RaftGroup` (357) | Each is one protocol, whose transitions are easier to check side by side |
| Service ids are literals in the files that declare the services | A collision stops the node at start, so any test finds it |
| `Leadership`, `StoreIdentity` and `TransactionBlock` each name classes in two modules | Renaming them would touch many files, and the package tells them apart |
| Only tests call `Auditor.audit` and `ReplicaHost.getStatus` | They let tests audit on one loop and inspect a replica |
| Many methods have a one-word name, such as `propose` or `confirm` | Most are on a type that supplies the noun. They still depart from the rule of a verb and a noun |
