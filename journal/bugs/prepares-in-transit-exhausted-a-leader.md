# Prepares in transit exhausted a leader's heap

**Found by** an independent model tester, after [the fix for decoded prepares](concurrent-prepares-exhausted-a-leader.md).

**Symptom.** A dozen clients ran transactions of 25 MB in one partition, and a 1 GB node exited with `OutOfMemoryError` in one of four runs.

**Cause.** With a heap of 370 instead of 410 MB, a leader's dump held seven frames of 26 MB that had arrived in part. A prepare is one frame, whose array is allocated at its header,
and the leader's limits count it only once it is decoded. So every gateway could add two, and each refusal made it send them again.
Another dump had a gateway that grew a frame from 26 to 53 MB, for the few bytes that follow the writes.

**Fix.** A gateway asks the nodes of a large commit for permits before it sends anything (`CommitPermitClient`, `CommitPermitTable`). And a buffer that grows for one large write gets a 64th more.

| Option | Verdict |
|---|---|
| One lower limit for the gateway's, the leader's and the follower's shares | Refuses what one client could do before, and still omits the frames |
| Drop or pause a large frame at the receiver | Heartbeats wait behind it, a frame has no visible type, and the sender repeats it |
| One permit for the whole cluster | Serializes loads that share no node |
| **Permits at each node that gets a part** | Chosen. They are advisory: a lost permit costs memory, and a stale one 5 s |

| 12 to 16 clients for 40 to 45 s, three loops, all nodes on three CPUs, one run each | Before: live MB; commits | After |
|---|---|---|
| Three nodes, 25 MB in one partition (the mixes of statements differ) | 400; 16 | 282; 32 |
| Five nodes, the same size (before: three runs with a heap of 370 MB) | 369 and an exit, 331, 361; 8, 16, 22 | 216; 35 |
| Eight nodes, 29 MB by INSERT and COPY | | 255; 36 |
| Four nodes of 512 MB, with a heap of 205 MB, 6.5 MB | | 110; 65 |
| Four nodes, scattered keys | | 341; 22. Two sessions ended with 53200 |
| Four nodes, 12 parents, a backup, and one node down for 25 s | | 316; 29 |
| Four nodes, five rows of 5 MB | | 141; 49 |

The live size is the most that a full collection left, so it misses the peaks between them.

**Cost.** A commit of over 1 MiB makes one more round trip for each such node, and waits for older ones instead of being refused: over 30 s in these runs. A silent node delays the first such commit of each loop by 2 s.
A cluster below version 6 has no permits.

**Wrong guess.** The known issue blamed the sum of three counted limits. In the dump of the leader, over half of the heap was in no limit at all.

**Test.** `CommitPermitTest.gatewaysSendLargeCommitsOneAtATime`, and `CommitPermitTableTest`.

## With a slot

Updates of 21 MB, which log 42 MB, still left 405 MB live on one of three nodes. With a heap of 370 MB, nodes exited in two of three runs. In two of the three dumps, the leader was reading the change log for the slot:
it held the stored block, a copy of its command, and the decoded rows. `LogBlocks.Entry` now refers to the block (`LogBlocksTest`). Two further runs with 370 MB had no exit, and at most 363 MB live.

**Open.** A leader's read of one log entry for a slot, and the entries that it sends to a lagging follower, are in no limit. The margin with a slot is small, and the governor may end a session with 53200.
