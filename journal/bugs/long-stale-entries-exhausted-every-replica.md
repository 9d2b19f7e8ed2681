# Long stale entries put every replica into a crash loop

**Found by** an independent model tester of the core.

**Symptom.** Deleting a workspace of 40,000 co-located rows with two 2 kB index entries each stopped all three 512 MB nodes, and again after each restart.
With scattered rows, an outage of two of five nodes did the same to a third.

**Cause.** The limit on the queue of stale entries was a count, derived from 80 bytes an entry, and so was the size of a round. An entry can have 16 kB with its primary key.
The limit was also measured only every 100 ms, stopped no step that was already queued, and ignored followers with less memory than their leader.

**Fix.** Queues, rounds and pending removals count bytes. The backlog grows with each applied effect, its limit is that of the smallest node, and queued steps pause and resume with it.

A smaller limit alone would not open a store of 0.2.0, whose log rebuilds the whole queue. It would also stop all deletes after 2,400 such entries during an outage.
So a replica writes long keys to its storage once they fill their share of its heap, and queues an 18-byte reference. The decision is local, which needs no new effect and works for any log.
Checksums treat every long key as spilled. Dropping the excess would have been simpler, but leaves those entries in their indexes for good.

**Cost.** A spilled key is written once more on each replica. Below cluster version 4 a replica spills only at three times the limit of a leader. While it has such keys, `kindb check` reports it as unchecked.
If 0.2.0 takes over that state, through a snapshot or a downgrade, it leaves those stale entries in storage, and its checksum differs until it is upgraded.

**Test.** `LongKeyTest.staleEntriesFitTheHeapOfEachReplicaAndSurviveRestarts` and `queuedStepsPauseAtTheLimitOfStaleEntries`.
The stores that 0.2.0 left in both loops opened with 512 MB, finished their cascades without an exit, and passed `kindb check`.

## Open: a replica of 0.2.0 diverges

Found by an independent model tester (entries and operators). With 14,000 rows of three 4 kB entries and two of five 512 MB nodes down, a return to 0.2.0 or a joining node of it left 2 to 6 diverged replicas. No wrong row was seen.
These designs were rejected without being built:

| Design | Reason |
|---|---|
| No spilling below version 4, or a higher threshold | A leader of 0.2.0 bounds the queue only by its count, so the crash loop returns or the threshold is still reached |
| Spilled keys inside a snapshot's image or the last checkpoint | The image is one array, in the heap of both its writer and 0.2.0 |
| No snapshot while keys are spilled | Partitions can hold each other's stale entries, so their repairs could wait for each other |

`LongKeyTest.version3StoresNoRelationThatItsReleaseWouldRetain` is expected to fail.
