# Readers of a slow node stalled everyone's commits

- **Found by:** An independent model tester (limits), and a model's run on 48 machines.
- **Symptom:** Beside one distant node of six, 100 lists a second cut unrelated writers from 872 updates a second to 54. After a power loss of 48 machines, global barriers delayed commits for up to 3.2 s each, and the cluster did not catch up in 168 s.
- **Cause:** Commits waited for a barrier's slowest round. Partial barriers had no limit on their share of time below rounds of 150 ms, and the period of global ones ended at 4.1 s. A loop ran its own barriers when the coordinator took 1 s.
- **Fix:** Commits pass a slow global barrier through an arbiter. Partitions report when barriers exceed their share, and readers then wait. [The design](../design/barrier-arbiters.md) has the options, and what its first version broke.
- **Cost:** A list of a busy parent can wait up to 1 s, or 4 s in a cluster of few partitions. A slow snapshot needs two more round trips to near nodes, and so does a commit that meets it. Cluster version 6 adds fields and one service.
- **Test:** `BarrierShareTest` (six of its cases fail on 0.4.0), `BarrierArbiterTest`, `HistoryHandoverTest`, `LeaderChangeTest.slowGlobalBarrierOutlastsTransfersOfWrittenPartitions`, and the mutations `arbiter-*` and `barrier-*`.
