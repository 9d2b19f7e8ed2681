# Under clock skew, a snapshot contained writes that began after it

**Found by** an independent model tester of recorded histories.

**Symptom.** With one node's clock 10 ms ahead, REPEATABLE READ saw an update that was sent after its first statement had
returned, and sometimes not the update before that.

**Cause.** The snapshot took the highest clock of all partitions, but did not raise the others. Their commits got lower timestamps
until a message brought the higher clock.

**First fix.** A second round raised every clock before the first statement ran. Of two successive writes that both overlapped the
start of a snapshot, it could still hold only the second: the first committed above the timestamp on a node that the round had reached,
and the second below it on one that it had not. No further round closes that window.

**Fix.** Commits wait between the two rounds (`SnapshotBarriers`), and every certain snapshot takes both. A barrier expires, so a dead
reader or node stops no write; the reader learns of that in the second round and starts again. A watermark on the barriers' ids keeps a
duplicate request or a new leader from hiding an expiry, so no answer depends on the timeout.

**Cost.** One more round for long scans, cursors and `SKIP LOCKED`. A commit that meets a barrier waits for up to two of the reader's
rounds. A slow or unreachable node [at first stalled all writes](snapshot-barriers-stall-writes.md).
With three nodes on three cores of a shared machine, eight updating clients and 100 snapshots a second, two warm runs of 7 s made 3,727 and 3,898
updates a second before, and 1,548 and 1,839 after. The builds also differed in other fixes, and did not run alternately.

**Test.** `ClockSkewTest.repeatableReadSeesNoWriteThatFollowsItsFirstStatement` and `snapshotHasNoWriteWithoutItsPredecessor`, which failed before their fixes.

A snapshot without a barrier had [the same bug](uncertain-snapshot-lacks-an-earlier-write.md).
