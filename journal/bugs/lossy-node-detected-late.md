# A node with lossy links kept its leaderships for over 5 s

**Found by** the test suite, after unrelated changes shifted a seed.

**Symptom.** With 20% of one node's packets retransmitted, inserts through other nodes still took 200 ms after 5 s. Over 100 seeds that happened 9 times, and 5 times on 0.2.0.

**Cause.** Most links had to be slow. In the failing seed two of four were slow after 1.5 s, while the other two showed few late echoes, probably because they carried few packets.

**Fix.** Most links must have had a late echo, but only about half must be slow: one of four. All of the 100 seeds then pass. Detection still depends on which packets are lost, so it has no fixed bound.

**What failed.** A window of 64 intervals instead of 32 left 8 seeds. Requiring two slow links of four left 3.

**Cost.** A healthy node with one lossy peer among four can pass on its leaderships after late echoes on two more links. How often that happens under real load was not measured.

**Tests.** `GrayFailureTest.leadershipLeavesLossyNode` failed before the fix, and is unchanged. `HealthMonitorTest` has the rule's cases.
