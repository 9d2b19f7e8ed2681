# What multiplies the delay of a zone's loss

**Problem.** On 48 overcommitted machines, the loss of a zone delayed most requests for 20 s, and a list took 36 s after its return. [The earlier models](zone-loss.md) recovered in seconds.
The logs of that run held only durations, so **it is not known which of the mechanisms below caused it**. Slow statements now [log their phases](../../docs/monitoring.md#finding-a-slow-or-blocked-statement), and `scripts/summarize-waits` adds them up.

## A model that stalls

`FailoverBenchmark` has uniform traffic, unlimited connections and no CPU cost for a call. A temporary variant, which is not in the repository, added these:

| Property | Value |
|---|---|
| Cluster | 24 simulated nodes with one loop, three zones, 1,024 partitions, the tunnelled network |
| Traffic | 6,000 requests/s, Zipf 0.8 over 2,000 workspaces, through 924 connections. Excess requests form a backlog, as in `kindb bench mix` |
| Hosts | Random pauses of about 8 ms, one in 30 of 80 ms, for 7 to 45% of a node's time |
| Costs | 160 µs for each call that a loop serves. 600 µs for each read from the disk, and three times that after a restart |
| Events | A zone is killed for 14 s, and warms up for 5 s. A column is added 8 s after the kill and after the restart |

That cluster is near its capacity before the fault, and above it afterwards. The costs are guesses, and that of a call is probably too high.

## Mechanisms

1. **Pins.** A list that restarts often, or meets two catalog versions, takes a global snapshot. After one second that was pinned in every partition, at two calls for each. The pins made more lists last a second. With seed 1 the cluster served 37 requests and 65,000 pins a second.
   A small query that can be repeated now pins only a partition that refuses its read.
2. **Leaderships stayed with slow reads.** One node's reads waited 4.4 s. It led 47 to 67 groups and kept receiving more, because their other survivors had reported a loop delay of 10 ms, and led none.
   Those two problems now rank equally against each other.
3. **Barriers asked each partition alone.** One read batch that waited 100 ms for the disk excluded its node from merged calls. An expired barrier still finished its round, 256 partitions at a time, before the next attempt.

## Each change's gain

Each row includes those above it. The cells are seeds 1; 2; 3.

| Build | Backlog at the restart, thousands | 12 s later | Requests/s in the worst 2 s | Slowest statement, s |
|---|---|---|---|---|
| Before | 50; 28; 19 | 106; 61; 34 | 37; 3,064; 3,604 | 21.2; 7.1; 6.3 |
| Lazy pins | 39; 28; 17 | 65; 53; 36 | 2,006; 2,862; 3,723 | 13.0; 7.9; 8.3 |
| Ranks | 19; 12; 18 | 39; 20; 33 | 3,550; 4,486; 3,662 | 7.3; 4.7; 7.4 |
| Barrier rounds | 14; 18; 13 | 27; 26; 31 | 4,276; 4,111; 3,796 | 7.1; 8.1; 6.2 |

Lazy pins end a collapse that one seed of three had, and otherwise change nothing. The ranks halved the backlog in two seeds. **The gain of the barrier rounds is within the noise here.**
With 48 nodes, 4,096 partitions, half the call cost and ten REPEATABLE READ blocks a second, they shortened the slowest statement from 7.9 to 6.1 s, in one seed.

**The goal of 3 s is missed in this model.** Nearly all remaining slow statements are lists of busy parents. They spend about 3.5 s in three attempts, up to 2.5 s in a partial barrier that may fail, and up to 3 s in a global one.
Barriers with an arbiter expired almost only in partitions that had a new leader without a handover.

## Restarts of all nodes

Six of the 48 nodes accepted SQL up to 30 s after the others. In an earlier run such nodes had found their peers serving, and warmed up. Those peers had no more compiled code than they had, and needed their capacity.
A node now warms up only if its peers served before its process began. That was not measured on machines. The model recovered from a power loss of 6 s within 18 s, beside 15 blocks a second, so it shows no further mechanism.

## A flaw of the measurement

A request counts in the second that scheduled it, and `scripts/measure-cluster` killed all nodes directly after the phase of the zone's return. In a rehearsal on four local nodes, that phase therefore had 540 requests of over a second and a maximum of 12.8 s, all in its last second.
Its other seconds had 0.24 s at most. The 36 s of the machines may have been such a request, but that does not explain their earlier slow ones. Each fault now follows a phase of its own.

## Wrong guesses, and what was not built

- I read the code for timeouts that add up, requests that stay queued for a dead node, and prepared transactions without a gateway. The model's logs showed none of them as a main cause.
- The longer wait for a merged call made `SnapshotBarrierTest` fail. A refused barrier took 1,004 ms to learn of its refusal, the schema changed every 1,012 ms, and so every attempt failed. A round that omits partitions now ends if its node has a newer catalog.
- A REPEATABLE READ block that lasts a second still pins every partition, since it cannot be repeated. Snapshots of one barrier could share a pin.
- A list could skip its second attempt when the first was slow. That costs writers more barriers.

Tests: `LazyPinTest`, `SlowReadsTest.coldSurvivorPassesItsExcessToNodesWithSlowLoops`, `SlowBarrierRoundTest`, `PeerStatementRateTest`.
