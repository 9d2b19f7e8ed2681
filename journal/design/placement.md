# Placement: copysets that are recovered, not stored

## Problem

Four goals pull against each other: even replicas, few moves, about twelve peers per node, and spread
over hosts and zones. The plan must also survive a change of the metadata leader halfway.

## Options

Only the third was built. The first two were rejected by estimate, not by measurement.

1. **Move one replica at a time from the fullest node, preferring existing peers.** Fewest moves. But a
   new node adds twelve edges to the peer graph and removes none, so the mean number of peers tends to
   24 as a cluster grows one node at a time.
2. **A ring, with each partition inside a window of seven nodes.** Peers are bounded by construction,
   but load reaches a new node only by diffusing along the ring: about three times the minimum number
   of moves at 48 nodes, and growing with the cluster.
3. **Two levels.** Every node is in six copysets, and every copyset holds an equal share of the
   partitions. Evenness and the peer bound hold by construction. A new node needs two new copysets,
   and the partitions that fill them change up to three replicas each; that is the overhead.

Storing the copysets would have meant a second replicated structure that can disagree with the
assignments. Instead the planner apportions them to the node sets in use, by partition count.

## Results

Replicas moved, 4,096 partitions, three replicas:

| Nodes | Moved | Lower bound | Ratio |
|---|---|---|---|
| 4 to 5 | 2,812 | 2,458 | 1.14 |
| 6 to 24 | 9,218 | 9,216 | 1.00 |
| 24 to 6 | 9,216 | 9,216 | 1.00 |
| 48 to 49 | 390 | 251 | 1.56 |
| 49 to 48, first version | 471 | 251 | 1.88 |
| 49 to 48, dissolving the departing node's copysets first | 392 | 251 | 1.56 |
| 300 to 301 | 66 | 41 | 1.62 |
| 900 to 1,000 | 1,295 | 1,229 | 1.05 |

Replica counts differed by at most two afterwards. I had guessed a ratio of 1.5 for one node and
written 1.6 into the test. 49 to 48 exposed real waste, which was fixed; 300 to 301 is the scheme's
own overhead, so the bound became 1.7.

Statelessness has a price: planning again when half of the moves from 6 to 12 nodes were done (1,024
partitions) needed 983 more moves, where the old plan had 770 left.

Partitions go to event loops by id modulo the loop count. Rotating leaders strictly over three nodes
would have put all of a node's leaders on one of three loops, so leaders are dealt in runs of eight.

## Moves

A move is only a changed assignment; the group's leader does the rest. Leadership is requested by the
preferred node instead of being pushed to it, because a push would hand leaderships straight back to a
node that has just given them away to shut down.

Three local nodes with two loops, 256 partitions of about 43,000 rows and 39,000 entries, a fourth
node added, and 150 read-and-update scripts a second. The machine's load average was 66 on 32 cores.

| Limit | Replicas received | p99 of the script |
|---|---|---|
| No moves | | 19 and 23 ms |
| 300 a minute | 64 in 13 s | 84 ms |
| 1,200 a minute | 57 in 6 s | 109 ms |

One run each. At the higher limit the rate was about 570 a minute. p99 is above the 50 ms target; the
run does not tell how much of that is the overloaded machine and the new node's cold JVM.
