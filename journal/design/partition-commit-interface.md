# One interface for a partition's commits

## Problem

A design review found four obstacles to backups, change streams and a shorter request path.

- A large co-located subtree was removed by `Effect.Cleanup`, which also collects garbage and has neither a timestamp nor a transaction id. No reader of the log could order those deletes.
- A vote learned five outcomes through `null`, a sentinel that was compared by identity, and two side channels.
- Requests had no response type, so their senders cast.
- `partition.leader` had 54 files, which all reached 19 services through `LoopContext`.

## Row changes

| Option | Result |
|---|---|
| A timestamp on `Cleanup` | A reader would have to tell rows from garbage by the catalog of that time |
| A `Write.RemoveRange`, or ranges in `Mutation` | Every consumer of writes assumes one key, and each commit would carry an empty list |
| **Ranges and the delete's id on `Effect.Mutate`** | Chosen. Commits keep their bytes, and a batch of steps grows by one id |

A timestamp in the log was not enough. The leader had stamped a range removal when it applied it, so a read between the proposal and the application still saw the rows, at a timestamp after the logged one.
The ranges now join the pending writes, for which such a read waits. `VersionHistory` had also assumed that bulk removals arrive in the order of their timestamps.

`AppliedChangeChecker` rebuilds every table in the simulator. It ignores the order of the reports, so it needs no handling of replicas, replays or snapshots, and tests the timestamps themselves.
Seed 18 catches the mutation `subtree-change`, which removes a subtree with `Cleanup` again.

A reader of the changes must still expect three things: a step can remove a row that a range has just removed, a SET NULL transaction has its own id, and a dropped or truncated table shows only in the catalog.

## Typed responses

`PartitionRequest<R>` names a sealed subtype of `PartitionResponse`. The wire format is unchanged, and the router narrows the type of its promise without an allocation.

Turning refusals into exceptions would have left only the result in `R`. But every sender that treats a failure as an unreachable partition would have changed its meaning silently.
Apart from votes, the leader's handlers still return `PartitionResponse`: the end of a leadership completes their promises with `NotLeader`, and a typed one would need a second promise for each request.

## Packages

The handlers depend on each other in one direction: commits use admission, both use cascades, and cascades use row locks. The cycles all passed through `Leadership`, `PendingMutation` and `LoopContext`.
Snapshot barriers and tombstone history moved to the read handler, and permits to the tombstones. `LoopContext` has 7 components, and reads, cascades and commits each have a record of their own.
