# A node with lossy links kept its leaderships for over 5 s

**Found by** the test suite, after unrelated changes shifted a seed.

**Symptom.** With 20% of one node's packets retransmitted, inserts through other nodes still took 200 ms after 5 s. Over 100 seeds that happened 9 times, and 5 times on 0.2.0.

**Cause.** Most links had to be slow. In the failing seed two of four were slow after 1.5 s, while the other two showed few late echoes, probably because they carried few packets.

**Fix.** Half of the links suffice, if they are at least two and another link was late once. That leaves 3 seeds of 100, so detection is still a matter of chance.

**What failed.** A window of 64 intervals instead of 32 left 8 seeds.

**Cost.** A healthy node with two lossy peers among four can pass on its leaderships after one more late echo.

**Test.** `GrayFailureTest.leadershipLeavesLossyNode` failed before the fix, and is unchanged.
