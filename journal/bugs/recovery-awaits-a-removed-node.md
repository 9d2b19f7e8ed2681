# A recovery waits for a removed node

`kindb simulate --seed 4102816` at commit d4771149 left one partition without a leader after the faults had ended. It is open.

A decommission moved the partition from nodes 3, 6 and 7 to 6, 7 and 8. The last configuration committed, and node 3 was removed. Node 6 lost its disk, and nodes 7 and 8 lost power before they had synced their commit index.
Both still had the last configuration in their logs, but the joint one as the committed one. A [recovery](../design/restart-rule.md) needs every voter of both, so it waited for nodes 3 and 6.
The status named both, and the simulator's operator names only the node whose disk it has wiped. With node 3 named too, the seed passes.

| Option | Verdict |
|---|---|
| Count removed nodes as lost automatically | Rejected. Replicas that were rolled back to before the move could then recover without those that hold the later writes, and no operator would have agreed to it |
| Report a move as done only once the remaining voters have synced its commit | The right fix. Not built: followers do not acknowledge a commit index, so it needs a protocol change |
| Let the simulator's operator name removed nodes | Not done, since it would hide the wait |
