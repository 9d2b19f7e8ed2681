# Congestion collapse in a giant cascade

## Problem

On 1,000 nodes a tree of 500,000 rows took 112 and 131 s, and other requests failed. I had blamed the steps, which rarely share a packet there.
Arithmetic said otherwise: 1.2 million steps and removals at ten packets each are 4 s of that network's capacity.

I gave the simulator a cost per frame (`SimulatedNetwork.setFrameCostMicros`) and counted calls by type. On 300 nodes, the second
second had 24,000 step requests and 223,000 *pings*. A router pings every node that holds a long poll ten times a second, and pings the other
replicas once an answer is late. So delay caused traffic.

## Attempts

Simulated runs have one seed, 400 µs a frame, four partitions and 500 rows for each node, and 36 clients that update single rows. Their p99 is that of
the worst second. Each row includes the rows above, except the window. Changes within a row were not measured separately.

| Change | Nodes | Cascade | Other requests |
|---|---|---|---|
| None | 300 simulated | Stopped at 3 s, offering four times the capacity | 3 a second, from 1,350 |
| No pings for background steps; a window of 2 to 32 nodes, each released by a probe | 300 simulated | Stopped at 4 s, at 93% of capacity | p99 2.1 s |
| A rate instead of the window | 300 simulated | Unfinished after 70 s | p99 10 s |
| One unanswered ping for each node | 300 simulated | 24 s, 18 frames a row | p99 2.4 s |
| A budget for all pings; wide transactions' cleanup in the background | 300 simulated | 9 s, 12 frames a row | p99 48 ms |
| A lower minimum rate; any backlog leaves within 3 s instead of 4 (d00d268) | 1,000 real | 25 and 28 s | Queued for 11 and 18 s; none failed |
| A sparse backlog may take 8 s; a quarter of the probes | 1,000 simulated | **Unfinished after 70 s** | Some clients blocked |
| A dense backlog may take 5 s; slower cleanup of wide transactions; background pings every 3 s (b84f586) | 1,000 simulated | 17 s, 15 frames a row | p99 30 ms |

The last version has not run on real machines.

## What I learned

- **A window cannot go low enough.** Two nodes per 5 ms round trip are already more than a node can serve, since each step causes a round of replication.
- **Averages hide the failure.** Both unfinished runs had a network at a fifth of its capacity or less. In the one that I traced, two nodes never caught up.
  They were primaries of the transactions that had loaded the tree: 4,096 participants polled each, while it repeated its delivery to all of them.
- **The deadline and the rate conflict.** Without a bound on queueing, noisy probes could hold the root at 20 nodes a second, which misses 60 s. With 3 s
  for every loop, the real machines saturated, probably because that bound overrode the rate. Only the root has several requests for each node, so only such a backlog gets
  the short bound. With bounds of 3 and 8 s and every probe counted as late, the simulated tree took 24 s.
- **The simulator is optimistic.** It has no handshakes, TCP acknowledgements or CPU time, and did not predict the saturation of d00d268.

## Limits

- Control starts above 64 nodes, so that it costs smaller clusters nothing. Without it, `CascadeCongestionTest` collapses on 70 nodes at 600 µs a frame,
  so 64 nodes would probably collapse on such a network too.
- A cascade's first 250 ms are not paced, unless a loop has many steps. In that test they delayed two inserts by 540 and 677 ms, measured before steps in flight
  counted towards that limit. The test's latency bound therefore starts after 1.5 s.
- `--max-packet-rate` is still a fixed option. Relaying steps through a few nodes was not built.
