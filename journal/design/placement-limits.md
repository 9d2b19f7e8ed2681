# Placement: a limit for each node, and no repair of a silent zone

## Problem

The planner ranked the spread over zones above balance without a bound. The only running node of a zone was therefore assigned a replica of every partition:
500 GB and every write at the customer's size. And 300 s after a zone failed, the cluster began to copy 5,314 replicas, and after its return 5,404 more.

## The limit

A node belongs to at most 1.5 times the mean number of copysets. The largest share, of 4,096 partitions with three replicas in three zones:

| Event | Nodes | Before | After | Replicas copied before | After |
|---|--:|--:|--:|--:|--:|
| One node of a lost zone returns | 48 | 4,096 | 558 | 5,235 | 946 |
| | 300 | 4,096 | 90 | 5,522 | 201 |
| | 999 | 4,096 | 27 | 5,371 | 61 |
| A zone keeps half of its nodes | 48 | 512 | 460 | 2,994 | 2,812 |

The plans for a new cluster, and for a lost, replaced or added node, have the same counts as before. Planning for 999 nodes takes 0.15 to 0.65 s instead of 0.1 to 0.55 s.

The limit has a cost: in the last row, a tenth of the partitions lose their third zone to save a node 10% of its load. `kindb status` reports that.

| Option | Why not |
|---|---|
| 1.5 at every size | Five nodes in three zones are common. The single node would hold 90% of the partitions, and the others would no longer survive a zone's loss. So the limit starts above two nodes for each replica |
| A ratio of 2 | It needs no exception, but a node must then have twice the usual disk and CPU |
| A limit only for zones | Three hosts with 16 nodes each have the same fault when one host starts its first node |

## What failed

I expected one pass of the copyset edits to stay a fixed point. It did not, because evening out frees room on a node that the spread could have used. Three attempts followed:

1. Repeating the pass until nothing changes. A node limited to 6 replicas alternated between two and three copysets of 2.05 partitions.
2. Comparing the excess in copysets. With about one partition in a copyset, the recovered copysets differ from the planned ones, and random limits wandered for more than 16 rounds.
3. Comparing the excess in replicas, never accepting more of it, and stopping when a placement recurs. All 1,200 random cases are stable.

## A silent zone

| Question | Choice | Reason |
|---|---|---|
| Do its nodes become dead? | Yes. They only stay in the planner's input | That state also frees their advisory locks |
| When is a zone silent? | When all its nodes are dead, or silent for half of the timeout | With the whole timeout, the first node of a gradual shutdown is repaired. With the 4 s of liveness, a brief outage stops a running repair for five minutes |
| When does it end? | One timeout after the first node returns | Otherwise that node's start begins the repair of the other fifteen |
| A zone of one node? | It is repaired | With a zone for each rack or machine, no node would ever be repaired |
| A zone that is gone for good? | The operator decommissions its nodes | It needs no new command or timer, and only the operator knows whether the other zones can take 50% more |

The time of the last silence is not replicated. A metadata leader that is elected while a zone returns starts to repair its remaining nodes, within the limit.
