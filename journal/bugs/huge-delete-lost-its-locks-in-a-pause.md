# A huge delete lost its row locks in a pause

**Found by** a model developer, who left it open in [batched audit inserts](../design/batched-audit-inserts.md).

**Symptom.** The delete of one parent with 500,000 direct children and an audit trigger got 40001, "the transaction has lost its row locks", also after commits were applied in slices.

**Cause.** A node was silent for 700 ms, and its peers elected other leaders. The logs of the collector showed two ways:

- `YoungCollector` allocated 1 GiB of arrays on every request, and then filled eden. The pause found no free region, and kept eden's garbage in the old generation, until the governor's full collection took 811 ms.
- A pause of 308 ms fell beside the leader's last work on the commit. A profile showed no single long task: the loops' steps and the pauses each take a few hundred milliseconds, and add up.

**Fix.** The collector empties eden first, touches only new parts of the heap and at most 60%, and frees its arrays at once.
For 15 s after a request for a collection, a node's heartbeats also ask for three times the timeout. No safety property depends on that timeout.

Three nodes of 8 GB with one loop each shared three CPUs of a busy machine, with 12 partitions. The builds ran one after the other, and most deletes followed another on the same cluster.

| Build | Deletes that committed | Longest pause, ms |
|---|--:|--:|
| Before | 3 of 5 | 811 |
| The collector alone | 4 of 5 | 505 |
| And the longer timeout | 6 of 6, in 21 to 28 s | 801 |

The longer timeout was not measured alone. A wrong guess was that the collector's change would be enough. Pauses without free regions still occur at the commit, and one full collection followed.

**Cost.** A node that goes silent within 15 s of a huge transaction is replaced after 2.1 s instead of 0.7 s, unless its connections close. `Heartbeat` has one more field in cluster version 6, so a half-upgraded cluster keeps the short timeout. A longer pause still gives 40001.

**Test.** `ExpectedPauseTest` and `YoungCollectorTest`.
