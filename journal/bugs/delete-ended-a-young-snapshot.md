# A delete ended another client's snapshot

**Found by** two independent model testers.

**Symptom.** A read-only REPEATABLE READ transaction got 40001 if a workspace with 2,000 co-located or 6,000 scattered rows was deleted in its first second.
Beside 15 such deletes a second, 14 of 40 plain `SELECT *` failed too, since a statement that has sent rows cannot restart.

**Cause.** A snapshot is pinned only after a second, or just after its barrier, and needs the leader's before-images until then. A range deletion has none, and the pin inherited the unreadable range.
The siblings had the same cause. A large update or a fast cascade evicted the images. They also expired while a pin waited for a prepared transaction, or a slow barrier was open.

**Fix.** Before a leader discards a version that a recent snapshot may need, it [retains a state](../design/retained-states.md), from which the snapshot is pinned.
A read that finds its versions discarded pins its snapshot and continues.

**Cost.** A RocksDB snapshot for up to 3 s at each such discard, and nothing without a recent barrier. The design entry has the measurements.

**Open.** [A transfer](transfer-ended-a-young-snapshot.md) was handled later. After another session's `TRUNCATE`, a cursor continues, but a REPEATABLE READ transaction's next statement on that table still gets 40001, as after any rewrite.

**Test.** `CascadeLimitTest.youngSnapshotOutlastsALargeCascade`, `YoungSnapshotTest` and `RetainedStateTest`, which catch six mutations.
