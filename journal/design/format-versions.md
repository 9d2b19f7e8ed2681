# Format versions

## The problem

The first release wrote record components by position and enum constants by ordinal, ignored trailing bytes, and compared
twelve version constants for equality. A design review inserted one constant into `ReferentialAction`: `SET_NULL` then decoded
as `CASCADE`. It also reordered three stored enums, and none of 1,328 tests failed. A rolling upgrade across any format change was impossible,
and an unknown version of the clock file counted as corruption, which sets the store aside.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Protocol Buffers | A second declaration of every type, a conversion layer, and a reader for version 1 anyway | Rejected without a measurement |
| A length before each record, so that an old reader skips what it does not know | A byte and a back-patch for each record. Version 1 has no lengths. A replica that skips a component applies a different effect than its leader | Rejected: skipping is the dangerous case |
| Write each value in the oldest version that can hold it | No version has to be passed around, but nothing notices a feature that is used before every node has it | Rejected |
| One version for the cluster, stated at the start of each message, log entry and checkpoint, with `@Since` on additions | One byte for each message. Log entries already had it | Chosen; Kafka and CockroachDB work this way |

The chosen form leaves the bytes of version 1 unchanged: tags were assigned as the old ordinals.

## Details that took thought

- **Defaults need no code.** In this codec, zero bytes decode as 0, false, null, an empty collection or tag 0. An absent component is
  read from a constant array of zeros. A component that an older version omits is written, checked to be all zeros, and truncated.
  So using a feature too early fails an invariant instead of losing a value.
- **A node can learn the version late.** The first design took the active version only from the cluster image. A follower with a stale image could then
  apply an entry of version n + 1, and be unable to write its checkpoint in version n. Data in a version proves that the cluster has reached it,
  so every reader adopts the version that it reads, as with a logical clock. A member does not adopt it from an anonymous peer.
- **The version is on each message, not on each frame or connection.** Another event loop can raise the version between two messages of one frame.
- **Replica checksums.** They hash the serialized state, so two replicas on either side of an activation would have differed. The log entry that requests the checksum
  names the version to use.
- **Prepared transactions stay encoded** in memory. They keep the version of their bytes, and are encoded again if a checkpoint has another.
- **Activation is automatic**, as in etcd, and waits for dead members too. A manual step would allow a longer way back, but a cluster whose operator
  forgets it never gets the new features.
- **The wire format of version 1 is not spoken.** Row locks and staged schema changes replace its requests, so keeping it would have meant keeping the old mechanisms.
  That one upgrade stops all nodes.

## What the tests show, and what they do not

`FormatCompatibilityTest` finds every type that is given a codec, describes it as it is in each released version, and compares that with a checked-in file.
A third of the simulator's fault seeds upgrade their nodes to a release with one more cluster version. No such version exists yet, so its layouts equal today's:
those seeds test the activation protocol, and `RecordCodecTest` tests layouts that differ. Handwritten formats (rows, keys, WAL frames, Raft messages) are not in the description;
the stored ones are covered by the released data directory.

## A removed node of the old release

Seed 1167263 halted a node with "has format version 3". Its log shows the cause: the last node of the old release was removed, and 19 ms later the cluster
activated the next version. The image that announces the removal is then a message in a version that the node cannot read. A dead node that is
decommissioned and started later meets the same, so no delay before the activation can fix it.

| Option | Verdict |
|---|---|
| Treat every unreadable version as a removal | A member that was upgraded, missed the activation and was rolled back would discard its store |
| A membership query in a frozen format | Needs per-message versions for replies, and a frame reader that skips what it cannot read |
| Record the highest version that the store has ever announced (chosen) | A version is activated only when every member has announced it. A higher one therefore proves the removal, and any other still halts with the store intact |

`UpgradeTest` has both cases.
