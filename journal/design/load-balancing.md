# Leaderships by load

## Problem

Placement counted replicas and leaderships. With five simulated nodes and one tenant that takes 20% of the requests, that tenant's node served 1.91 times the mean.

## Options

Only the chosen ones were built. The others were judged from the code.

| Question | Chosen | Not chosen |
|---|---|---|
| What is load? | The reads and commits at a leader | CPU time. It needs two clock reads for each operation, and the followers' share does not move with a leadership |
| How does it reach the planner? | The poll behind `kindb.partitions`, every 15 s | Heartbeats. They would carry every partition's rate ten times as often as it is used |
| How does it meet the plan by counts? | Overrides of that plan, which expire | Weights in `LeaderBalancer`. Each run would move leaders for noise, and break up the copysets that share one leader and its frames |
| How are bursts ignored? | The lower of two samples | A moving average, which one large burst still lifts |

## Results

In `HotTenantTest`, 62 s after the traffic began, the busiest node served 1.16 times the mean. No leadership moved in the next 32 s, and all returned after the traffic.
`LoadBalancerTest` gives the planner 3 to 48 nodes with noise of 20%. From six nodes on, the hot partition alone exceeds a node's share, and its node keeps nothing else. I did not measure real processes.

## Replicas by bytes

| Option | Verdict |
|---|---|
| Weights in the planner | Not built. Its copysets are recovered from equal counts, and every estimate's noise would move replicas |
| Overrides, as for leaders | Not built. A new metadata leader would move the data back |
| **A large and a small partition exchange their voters** | Chosen. The planner sees the same counts and copysets, so the result is its fixed point and needs no stored state |

An exchange must leave each recipient clearly below the relieved node, so one giant partition stays where it is. The price is that its node keeps its full count of others.
In `ByteBalancerTest`, 20 partitions of 4 GB on one of 48 nodes are spread to within 1.16 times the mean. In `LargeTenantTest`, six simulated nodes go from 1.9 to under 1.2, and a new metadata leader moves nothing. I did not measure real processes.

## What remains

- The overrides are not replicated. After a change of the metadata leader, the hot node has its full share for about 45 s.
- Replicas are exchanged by bytes, but not by load.
- An index whose first column has few values still fills few partitions, unless it is declared local. Its backfill could sample that column, and make a plain index local before any entry is written.
