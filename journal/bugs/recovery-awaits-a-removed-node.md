# A recovery waits for a removed node

`kindb simulate --seed 4102816` at commit d4771149 left one partition without a leader after the faults had ended. An independent model tester later showed it on real nodes with slow disks, in two of five runs.

A decommission moved the partition from nodes 3, 6 and 7 to 6, 7 and 8. The last configuration committed, and node 3 was removed. Node 6 lost its disk, and nodes 7 and 8 lost power before they had synced their commit index.
Both still had the last configuration in their logs, but the joint one as the committed one. A [recovery](../design/restart-rule.md) needs every voter of both, so it waited for nodes 3 and 6.
The status named both, and the simulator's operator names only the node whose disk it has wiped. With node 3 named too, the seed passes.

| Option | Verdict |
|---|---|
| Count removed nodes as lost automatically | Rejected. Replicas that were rolled back to before the move could then recover without those that hold the later writes, and no operator would have agreed to it |
| Report a move as done only once the remaining voters have synced its commit | Chosen. It seemed to need a protocol change, since followers do not acknowledge a commit index, and so stayed open for one release |
| Let the simulator's operator name removed nodes | Not done, since it would hide the wait |

**Fix.** A follower stores an append's commit index before it acknowledges the entries. So the leader appends an empty entry after the last configuration has committed, and reports the move when that entry has committed too.
A majority then has both. Only a log with that entry can win a recovery, so the other replicas do not matter.

**Cost.** One more round of replication for each move.

**Test.** `RestartRuleTest.powerLossAtTheEndOfAMoveDoesNotWaitForTheRemovedVoter`.
