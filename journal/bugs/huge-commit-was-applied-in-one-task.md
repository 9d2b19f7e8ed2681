# A huge commit was applied in one task

**Found by** a model developer, who left it open in [huge transactions](../design/huge-transactions.md).

**Symptom.** A transaction that deleted 500,000 co-located rows blocked the event loop of each replica of their partition, for up to 2 s.

**Cause.** A replica passed a million deletes to storage in one task. The leader also compared the parent's 500,000 entries with the transaction's in one task, through a `TreeSet`.

**Fix.** The storage session takes the sorted writes whole, and applies 1,024 in each turn. Any other access first applies or discards the writes of its own range, which a binary search finds, so no layer above sees a partial state.
A wide scan waits as it does for the disk, and a checkpoint waits too. `EntryRangeCheck` merges the entries in slices.

| Option | Verdict |
|---|---|
| Let the applied index lag behind the commit index | Rejected: images, snapshots and elections all rely on their equality, and a leader would read a partial state |
| Defer the commands, as followers do | Rejected: it does not cover the leader |
| A snapshot with the pending writes as an overlay | Rejected: it would hold their heap for as long as a pin or a catch-up |
| Slices below the session's interface | Chosen |

**Cost.** One commit's writes on each loop stay in the heap a little longer, counted as `COMMITS`. A snapshot of the partition, or a second huge commit on the loop, still applies the rest at once.

**Test.** `SlicedWritesTest`, and `HugeCommitTest.eachReplicaAppliesTheWritesInManyTurns`, `powerLossBetweenSlicesLeavesNoRow` and `childThatTheSnapshotLacksFailsTheDelete`.
