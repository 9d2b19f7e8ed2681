# Confirming reads by echoes

**Problem.** On 48 machines behind gateways, reads without any confirmation lowered the p50 from 11.1 to 8.7 ms, and raised the saturated rate from 312,000 to 378,000 requests/s ([the bounds](message-bounds.md)).
How much of that can a rule without a clock get? [Confirming reads](../../docs/internals/reads.md) has the rule and its argument.

**Result.** On busy links nearly all of it: the saturated simulation is within 4% of leases. On rarely used links only a sixth of it, for more frames than before. Leases get most of the rest, and are a setting.
Nothing here has run on separate machines yet.

## The count before the code

Without a clock, something must travel from the gateway to a follower after the request began, and from the follower back. In two hops that needs a frame on their direct link in each direction.

With 24 gateways and 48 nodes, 50,000 requests/s make 95 calls a second on each link. The chance that one of two followers gets a frame anyway within 1 ms is 17%. At 400,000 it is 760 calls a second, and pacing sends a frame every few milliseconds.

| For one partition's read | Hops | Frames of its own: rarely used links | Busy links |
|---|--:|---|---|
| A round | 4 | 2, between replication peers | 0, and 2 messages |
| The confirming follower of 0.5.0 | 3 | 1, between replication peers | 0, and 1 message |
| The term query of 0.5.0, only for a lone read by key without pacing | 2 | 2 | Not used |
| **An echo** | 2 | Nearly 2 | 0, and no message |
| A lease | 2 | About 0.1 | 0 |

So "a read costs no message" can hold only on busy links. I looked for a way around that, and found none:

| Idea | Why not |
|---|---|
| Wait for a frame that leaves anyway | 5 ms on average, more than the round trip that it saves |
| Gossip the echoes through third nodes | Three hops at least, and a vector for each frame |
| A new leader first revokes each gateway's trust | One dead gateway then blocks a failover, and removing it needs a clock |
| A few witnesses confirm all partitions | Four frames for each round, which at 2,000 rounds a second is no fewer. Two failed witnesses would block every failover |
| Confirm a list's rows by echoes since the statement began | Simulated as a bound: 0.6 fewer frames, and 7% of the p50. It is right only if the index page holds no write that began after the statement, which needs another proof |

## The ceiling without a log entry

A round carries the read's timestamp to a majority. An echo may leave before the leader has chosen it. Lowering the timestamp, as the term query did, works only for rows with versions. A replicated ceiling would need entries in idle groups.
Instead the ceiling is implicit: the follower's clock plus a constant, which each new leader adds to its own. It waits that long first, since 85 elections in a row would otherwise put the clock seconds ahead.

- The constant was 50 ms, which `FailoverTest` refused: a killed leader must be replaced within 50 ms. With 30 it passes unchanged.
- A transfer may not simply skip the wait. It can time out, after which the old leader reads again while its `TimeoutNow` is still on its way.
- The leader names boot ids because of one case: a follower echoes, is rolled back with its clock, rejoins, and votes. The model finds it after 270,000 states.

`EchoModelTest` explores 4.8 million states in five scenarios without a violation, and finds one for each of eleven omitted rules. It does not model forwarded reads, leases, recovery elections or a sole voter.
Of the mutations, ordinary seeds catch an answer without a quorum (seed 13), an echo from before the request (7) and one of another term (10). Sixty seeds missed the check of the gateway's own replica, so a unit test has it.

## Lists

I first deleted forwarded reads, since batches had been 5% better on saturated machines. That was a mistake: 41% of the requests are reads by key, so the median request is a *short list*, and its hops set the p50.
Echoes with batches were 16% slower than 0.5.0. Now the index's leader sends each row's read to a majority, so a list takes three hops instead of four. A gateway's loop that already has a read open on the index's node
uses batches, which by counting is 6% of the lists at 50,000 requests/s and nearly all when saturated. Choosing batches whenever the node paces cost 19% of the p50 without gateways.

## Each change's gain, simulated

48 nodes and 24 gateways with three loops each, 4,096 partitions, one seed, and the tunnelled network of `MixLatencyBenchmark`. Arrivals are spread over each millisecond, and lists have the mix's lengths, with a mean of 3.3.
Each row is one window of 100 to 250 ms. The simulator charges for frames and not for CPU time, so its saturated rates are too high, and only their order means something. Messages exclude the echoes in frames.

| 50,000 requests/s through gateways | Messages | Frames | p50, ms: all | Read | List |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 11.0 | 8.5 | 7.4 | 4.0 | 8.5 |
| 0.5.0 without any confirmation, the bound | 8.3 | 6.8 | 5.0 | 3.3 | 5.4 |
| Rounds only, and batches | 11.2 | 7.5 | 10.1 | 8.2 | 17.7 |
| Echoes and batches | 8.6 | 9.5 | 8.6 | 4.6 | 9.9 |
| Echoes, and rows forwarded to a majority | 10.3 | 9.3 | 6.5 | 4.3 | 7.1 |
| **The same with [the fixed tolerance](direct-links.md)**, under which this load hardly paces | 10.4 | 10.8 | 7.0 | 4.6 | 7.6 |
| And leases | 8.7 | 8.7 | 5.7 | 3.6 | 6.3 |

| Saturated by 15,360 connections, through gateways | Thousand requests/s | Messages | Frames |
|---|--:|--:|--:|
| 0.5.0 | 374 | 10.3 | 2.7 |
| Echoes and batches | 474 | 8.4 | 1.6 |
| **The same with the fixed tolerance** | 686 | 7.7 | 1.1 |
| Instead rounds | 587 | 8.4 | 1.3 |
| Instead lists that are always forwarded | 617 | 9.4 | 1.4 |
| And leases | 715 | 7.4 | 1.1 |

| Other settings: frames; p50 in ms | 0.5.0 | Now | With leases |
|---|---|---|---|
| Gateways on an ordinary network | 10.7; 1.3 | 11.7; 1.1 | 8.7; 1.0 |
| No gateways | 6.0; 9.3 | 8.1; 8.9 | 6.9; 6.5 |
| No gateways, saturated: thousand requests/s | 637 | 614 | 649 |
| No gateways, one loop, 65 µs for each frame | 5.8; 9.3 | 6.7; 11.6 | |
| The same with gateways, in another benchmark, two seeds | 8.0; 7.1 | 9.2; 8.6 | |

**Where frames are the scarce thing and links are rarely used, echoes are slower than 0.5.0**, by a fifth in the last two rows. The confirming follower's extra frame ran between replication peers, and shared it.
`PacketCountTest` has that setting, and its bound on frames rose from 5 to 7 for each request, with its bounds on latency unchanged. The real machines behind gateways were faster without pacing, which the simulator is not,
so they seem to mind waits more than frames. If they do not, the remedy is to let forwarded rows return through a follower again while a node paces.

## Local processes

One 32-core machine ran both clusters at once on separate CPUs, with 500,000 rows and 512 connections, three times for each commit, alternately. "After" has echoes, forwarded rows and direct links. Every answer was checked, and the final rows were not.

| | Before | After | With leases |
|---|---|---|---|
| 3 nodes, saturated: thousand requests/s | 38.0; 40.7; 44.4 | 41.6; 46.0; 44.5 | |
| CPU for each request, µs | 174; 170; 157 | 166; 155; 159 | |
| 3 nodes at 20,000/s: p50, ms | 1.85; 1.77; 1.55 | 3.60; 2.26; 1.77 | |
| 12 nodes and 4 gateways, saturated | 40.1; 42.5; 48.0 | 43.0; 51.4; 51.8 | |
| CPU for each request, µs | 320; 334; 313 | 322; 290; 290 | |
| The same at 10,000/s: p50, ms | 1.26; 1.11; 1.14 | 1.57; 1.26; 1.14 | 1.09; 0.99; 0.97 |
| CPU for each request, µs | 930; 877; 823 | 911; 877; 902 | 897; 779; 762 |

The p50 of three nodes was worse, in a phase of 8 s that overlapped other phases of the other cluster. I found that each frame of a follower woke every loop with a waiting read, and fixed that. Then I switched the paths inside running processes, on four shared CPUs:

| For each request | Messages | Frames | CPU, µs | p50, ms |
|---|--:|--:|--:|--:|
| 3 nodes at 3,000/s, 14 windows each: rounds on the leader's node, as in 0.5.0 | 6.6 | 4.7 | 780 | 1.7 |
| Echoes | 5.7 | 4.6 | 763 | 1.5 |
| 12 nodes and 2 gateways at 600/s, 4 windows each, heartbeats included: rounds and batches | 16.5 | 16.1 | 3,390 | 2.6 |
| Echoes and batches | 12.7 | 14.6 | 3,310 | 2.5 |
| Echoes and forwarded rows | 15.4 | 14.7 | 3,280 | 2.1 |
| And leases | 12.6 | 12.4 | 3,110 | 2.4 |

## Leases

Echoes stay 23% above leases at 50,000 requests/s, so leases are built too, and off by default. They needed no promise of the followers and no change of elections: the wait of a new leader is already a lease of 30 ms,
and the gateway accepts echoes of the last 25. So the setting can change at any time, and failovers take no longer with it.

A stopped clock on the gateway costs an outdated result. The ceiling narrows even that: if the old leader's clock has advanced by 30 ms, the gateway needs a new echo anyway.
The delete probe and other checks read through the same path, and an outdated probe could let a cascade pass a blocking reference. So only read-only statements use a lease.

## Left

- Row locks through a gateway still take a round, or four hops. Their response could carry a `ReadQuorum` too.
- A node of this release refuses the term query of 0.5.0, whose sender then repeats the read with a round. It still verifies that release's claims, since dropping them would stall reads for 100 ms.
