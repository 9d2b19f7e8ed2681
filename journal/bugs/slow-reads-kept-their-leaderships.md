# A node with slow reads could not pass groups to slightly slow peers

- **Found by:** A model's run on 48 machines, and again in a simulated zone loss.
- **Symptom:** A node's reads waited for seconds, while the other survivor of its groups led nothing.
- **Cause:** A slow loop or a high latency lowered a node's rank, and slow reads did not. So groups moved only towards the queue.
- **Fix:** Between those nodes, neither problem lowers the rank. Healthy voters are still preferred. See [the measurements](../design/zone-loss-collapse.md).
- **Cost:** A starved node keeps a group whose only other live voter has reported slow reads, which lasts 10 s or more after their end.
- **Test:** `SlowReadsTest.coldSurvivorPassesItsExcessToNodesWithSlowLoops`, whose p99 is 3.9 s without the fix, and below 0.3 s with it.
