# A rolling upgrade spans one release

**Problem.** Nothing ever removed compatibility code. Release 0.3.0 had 50 tests for cluster version 4 in 37 files. It also reproduced the expression bugs of 0.2.0 for stored definitions,
with a flag on 178 lines in 50 files and a second regex engine. Each corrected function would have added a permanent branch.

**Decision.** A node writes the formats of the previous release and its own, and reads all earlier ones from disk. Gates are constants of `ClusterFeature`. Removing those of version 3 deleted
about 800 lines net.

## What removing the gates showed

- A new cluster was founded in the oldest version, and activated the latest 200 ms later. So short simulator tests ran in version 3 without saying so. Five test cases asserted behavior that
  no user of 0.3.0 had, for example that a transaction with row locks commits after another session's `LOCK TABLE`. A cluster is now founded in the version that all founders support.
- Two gates were not about mixed clusters. One keeps the replay of an old metadata log deterministic. The other excuses a store of 0.2.0 for its missing WAL end marker; with the active
  version always at least 4, every such store would have counted as a restored copy. The first idea, the highest version read so far, is racy: an upgraded peer's message can arrive before
  the store opens. The version in the cached image is not, because the cluster raises it only after this node has opened its store and announced its release.
- `CascadeIsolationTest` required a slowdown below 3 for one seed, and the earlier founding moved that seed from 1.7 to 3.2. Before the change, seeds 1 to 7 gave 1.4 to 3.4, two of them
  above 3; after it, seeds 1 to 5 gave 1.5 to 3.2. The test now bounds the mean of three seeds by the same limit.

## Nodes of 0.2.0

| Option | Result |
|---|---|
| Let them stop at the first message of format 4 | Built first, from reading the error for an unknown format. On real processes it was destructive: one upgraded node made both others log "this node was removed" and mark their stores. A member takes a version that it never announced as proof of its removal |
| Another protocol number in the challenge while the cluster is below version 4 | It would lock out a node whose cached image missed the activation |
| Send the complement of the cluster id in that state, and require it | Chosen (`FullStopUpgrade`). Earlier releases refuse it without a change, and log the text of the new node's refusal. Every node of this release accepts it, so a lagging one fetches the image |

## Stored definitions

| Option | Result |
|---|---|
| Rebuild every expression index of version 3, with no detector | 0.3.0 left an index on `lower(email)` unmarked for ever. Upgraded nodes could neither read nor maintain it until its rebuild, so an ordinary table would get full scans and refused writes during a rolling upgrade |
| Stamp all unaffected definitions as current | One schema change for each table, and no visible gain |
| Keep the detector, which needs only today's binder, and convert what it finds | Chosen. A cluster without such expressions runs no DDL |

Without the old evaluator, a node cannot find a row's entry in an affected index. So that index gives no row an entry: deletes and cascades proceed, and nothing reads it. If it is unique,
inserts and updates get 55000. Waiting was rejected because a rebuild can fail for good, on keys that are equal now. Altering its columns is refused too, since another column type could make
the detector accept an index whose entries are missing.

The emulation had a hidden user: dumps used the old binder to find the casts between array types that 0.2.0 inserted. Those now come from the operands' types, and the conversion stores them.

A dump of 0.3.0 can hold an index that only the old rules can build. Stopping there would leave the rows without their foreign keys, and skipping it silently would drop a uniqueness
rule. The restore continues, lists the definition and fails at its end.

## Cascades of format 1

Each commit of a delete asked whether cascades of 0.1.0 might be running. A node now waits for their end before it serves. That upgrade needs a stop of all nodes anyway.

The wait is as long as the cascade. With a chain of 40,000 rows, three nodes on three shared CPUs accepted SQL after 60 s in one run, and not within 90 s in another.
The same chain took 50 s after a restart without an upgrade. Serving everything but deletes would bring back the check in each commit, for an upgrade whose operator can wait for the cascades first.
