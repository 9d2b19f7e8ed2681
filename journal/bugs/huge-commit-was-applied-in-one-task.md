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

**The gateway had the same symptom.** It blocked for 0.8 to 1.1 s while it sent the prepare, so its peers elected other leaders, and a transaction with locks there got 40001.
Most of that was the first write to new pages, in one direct buffer for the whole frame. `FrameWriter` now copies a frame above 32 MiB in chunks.
Alone it gained nothing, because the encoding then met untouched heap instead. So `YoungCollector` also touches up to 1 GiB of a large heap, instead of 256 MiB.

Three nodes of 8 GB with one loop shared four CPUs with a small soak, and deleted 500,000 co-located rows of 100 bytes. Each cell is one run, and gives the longest turn of a loop in ms of CPU time.

| Delete | Before | Slices | And chunks | And 1 GiB touched |
|---|---|---|---|---|
| Direct | 688 | 291 | | |
| Expanded, with writes in other partitions | 788; 40001 | 997; 40001 | 753; 40001 | 291 |
| Expanded, with a slot | 1,824 | | 866; 40001 | 416 |

**Open.** The leader still builds and encodes the log entry in one task, and with a slot each replica copies it into the change log in one. That took 0.3 to 0.4 s, so on CPUs that are half as fast it can still cause an election.
Other writes to the same partition waited for up to 3.4 s.

**Cost.** One commit's writes on each loop stay in the heap a little longer, counted as `COMMITS`. A snapshot of the partition, or a second huge commit on the loop, still applies the rest at once.
A huge frame stays in the heap until it is sent, and a huge transaction makes more of the heap resident.

**Test.** `SlicedWritesTest`, and `HugeCommitTest.eachReplicaAppliesTheWritesInManyTurns` and `powerLossBetweenSlicesLeavesNoRow`; `EntryRangeCheckTest` and `FrameWriterTest`. `noTaskCopiesAllRowsForASlot` is expected to fail. No test covers the touched heap.
