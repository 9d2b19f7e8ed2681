# Large commits wait for a degraded follower

**Open.** Found by an independent model tester, after [the introduction of commit permits](prepares-in-transit-exhausted-a-leader.md).

**Symptom.** One of three nodes had links with 400 ms of delay, and had passed on its leaderships. A commit of 1.6 MB on the others took 0.88 s instead of 0.05 s.
Beside a follower with 8 Mbit/s, the commits of nine clients took 1.7 s instead of 0.8 s. These are medians of one run each.

**Cause.** `CommitPermitClient` waits for the permit of every replica's node, and skips only one that does not answer within 2 s.

**Attempts.** Two rules restored 0.04 s. Each then ran a dozen clients with transactions of 25 MB on five nodes, with heaps of 410 MB. No node exited.

| Rule for a node that the gateway avoids | Most live MB in each run |
|---|---|
| None | 281, 286, 289, 328 |
| A timeout of 100 ms | 277, 344 |
| Skipped after six consecutive answers of 100 ms or more | 309, 319, 357 |

That load itself makes nodes report `slow event loop` and `replicas are catching up`, so both rules can skip the node that most needs its limit.
The runs are too few to prove that, and their builds differ in other commits too. But an exit is worse than a round trip, so neither rule was kept.

**Untried.** Skip only a node that reports slow links. `Network.isNodeAvoided` does not give the reason.

**Test.** `CommitPermitTest.commitDoesNotWaitForADegradedFollower`, which is expected to fail.
