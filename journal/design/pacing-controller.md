# A pacing controller, and connections that are shared only under congestion

[Replication](../../docs/internals/replication.md#pacing) has the rules. The first design, commit 040af9fc, shared connections always. [The adopted one](#the-adopted-design) shares them only while a node paces.

## The problem and the roofline

On 48 machines, [pacing](packets.md) reacted to jitter, and each of three loops had its own connections.
The earlier figures fit a hop of 1.1 ms / (1 - p / 18,000), at p packets a second from a node. By that estimate, a read of five hops takes 5.5 ms idle, and about 14 ms
at 50,000 requests/s, whether direct or relayed. So the median of all requests cannot fall much below 20 ms there without fewer rounds. On an ordinary network the best is not to pace.

## The first design

- All loops append to one frame for each peer. One I/O loop for every three loops sends, receives and relays. The format of frames is unchanged.
- A connection is closed after one to two idle minutes, with a notice, so that its end is no failure.
- The queueing delay at a low rate counts as jitter. Only the excess of the median link gives frames a cost c. A link with r messages a second waits for
  n of them, where n (n + 1) / 2 reaches r c, so a rarely used link never waits. The relayed share grows with the excess.

## Simulated

`MixLatencyBenchmark`: 48 nodes with three loops, one seed, and the controller's first version. Cells are p50; p99 of a read in ms, without the client's round trip.

| Network | Requests/s | Before | Before, unpaced | Shared, unpaced | Shared, with the controller |
|---|--:|---|---|---|---|
| Ordinary, 0.2 to 1 ms | 50,000 | 3.3; 6.9 | 1.0; 1.6 | 1.1; 1.6 | 1.1; 1.6 |
| Tunnelled | 25,000 | 14.5; 26 | 7.0; 12 | 7.1; 12 | 7.6; 16 |
| | 50,000 | 15.6; 26 | Overloaded | Overloaded | 10.8; 18 |
| | 75,000 | 17.2; 28 | Overloaded | Not run | 12.5; 20 |

**A wrong guess:** shared connections alone save only 4% of the frames, and no latency. The controller was not tried on the old connections.
The model is too harsh: real unpaced machines still served 50,000. A frame cost of 27 µs and a contention delay of 650 µs should fit better, but were not run.

## Three local nodes

Three nodes with three loops each and the generator shared four CPUs of a busy machine. One run each, and the first row is an older commit, so this is only a warning.

| Owner of a connection | CPU µs a request: saturated | At 5,000 requests/s |
|---|--:|--:|
| Each loop has its own | 446 | 455 |
| An I/O loop | 535 | 516 |
| One of the event loops, for all | 452 | 427 |

## 48 machines

The questions, written before the run: does real delay separate into jitter and congestion, and which parameters are best? What does the I/O loop cost, and where should it run?
Is latency lower than in release 0.3.0? Does a return still stall everyone? Local nodes have cheap packets, and the simulator's threads never wait for a CPU.

48 four-core servers held 8 million rows in 4,096 partitions, without moves or DDL. Of 16 two-core generators, the files of 14 were fetched; those saw no wrong answer, and the final rows were not compared.
Parameters changed every 10 s. Ranges are over such windows, and percentiles are up to 19% too high.

| Requests/s | All: p50; p99, ms | Read, p50 | List, p50 | Busy cores | Withheld cores | Mean bare round trip, ms |
|--:|---|--:|--:|--:|--:|--:|
| 25,000, after 20 s | 18 to 25; 119 to 238 | 11 to 15 | 30 to 50 | 2.0 | 0.4 | 4.1 to 5.9 |
| 50,000, 14 of 16 windows | 25 to 30; 119 to 200 | 15 to 18 | 42 to 50 | 2.2 | 0.3 | 4.0 to 5.5 |
| 50,000, the other two | 35 and 800; 1,600 and 2,263 | | | | | |

Release 0.3.0 had 35; 141 and 30 to 35; 141 to 200, but on other machines and with 200 million rows. It was not run here, so **no gain is established**.

- **Parameters hardly matter.** Costs of 2 to 10 times the excess, more or fewer relays, unpaced syncs and three thread placements changed the packets from 6,700 to 9,700 a second, and the median by at most one bucket.
- **Machines differ.** The host withheld 2.7 of four cores from two servers, and 1.3 from a third. The two reported a slow loop, but still had 4% of the clients, which probably sets the p99.
  Their queueing delay was 12 ms against 1.3 to 3 elsewhere. The controller took that for congestion.
- **Lists starve.** About ten SELECTs a second took over 1 s, and up to 9 s, in quiet periods.

The generators' files of the fault run were lost, so its answers are unchecked. These are the servers' own logs, at 50,000 requests/s:

| Event | Statements above 1 s in each 10 s | Of those, writes | Slowest, s |
|---|--:|--:|--:|
| None | 30 to 200 | 0 to 8 | 9 |
| A node is killed | 259 | 0 | 8 |
| It restarts, and warms up | 79 | 0 | 5 |
| **Its warm-up ends** | **8,122**, once | 7,961 | 11 |
| **A zone is killed** | **5,300 to 9,300**, until it restarts | 4,000 to 5,900 | 26 |
| It warms up | 82 to 97 | 0 | 10 |
| **Its warm-up ends** | **6,064**, once | 5,472 | 10 |
| **Two nodes stop counting as slow** | **9,747**, once | 9,072 | 16 |

**A return still stalls the cluster.** The last row is the stall without a fault. All three short stalls came when a node could take leaderships back, and hit nearly only writes.
So the transfer of leaderships under load is the first suspect, rather than cold code. That is inferred from the times, and not traced.

## The adopted design

The CPU time of this design on local nodes was not measured, for want of a quiet machine. It adds uncontended locks and one copy of each message.

The I/O loop cost three local nodes 13 to 20% of their CPU time, for hand-offs between threads that saved no packet. So each loop keeps its own connections, and there is no I/O loop.
While the node paces, all loops append to the connection of one of them, which the sum of the two node ids selects. Both ends choose the same, and the work spreads over the loops.

Without congestion the timing is that of release 0.3.0. Four of the five tests that failed with the first design then pass unchanged, so they depended on its extra hand-offs.
The `UPDATE 40` of `LostWaiterSnapshotTest` was PostgreSQL's answer. `PacketCountTest` required fewer than 4 frames a request, a goal that is withdrawn. It now bounds the latency, and the frames by the network's capacity. A read took
8.9 ms at 4.6 frames, where the earlier pacer had 11.4 ms at 2.7. With forwarded lists it takes 9.9 ms at 5.7, once the backlog has drained. Before that, the p99 of single windows varies from 18 to 30 ms.

`MixLatencyBenchmark`, with three loops, one seed, a frame cost of 27 µs and a contention delay of 650 µs. Cells are frames a request, and p50; p99 of a read in ms.

| Requests/s | The controller alone | With sharing | Loop 0 owns all shared connections |
|--:|---|---|---|
| 25,000 | 13.7: 7.1; 16 | 10.8: 6.3; 12 | 10.7: 6.5; 13 |
| 50,000 | 8.4: 14.9; 26 | 6.9: 10.8; 18 | 6.8: 10.8; 19 |
| 100,000 | 5.2: 18.5; 30 | 4.1: 12.7; 21 | 4.1: 12.7; 20 |

So sharing gains nothing without pacing, and a quarter to a third of the latency with it.

**A fault of the estimator.** When jitter rose for another reason, pacing settled at 86% of the unpaced frames and never ended: the jitter followed the delay only below 75% of the free rate,
and the rate left that range as it did. The jitter now follows for two more seconds.

## Where a hop's time goes

The questions for 15 machines, written before the run. A bare round trip takes 2.2 ms between idle machines and 4 to 5.5 ms under the mix. Is the rest the tunnel's packets, a wait for a CPU in the guest,
or the host's time to wake a halted CPU? Do fewer loops, another thread placement or another collector shorten it or the tail? One machine cannot show this, since its packets pass no tunnel and no host.
Fifteen nodes are enough for pacing, and get the same load each as 48 do at 50,000 requests/s.

Fifteen four-core servers held 2.5 million rows, and five two-core generators sent 15,600 requests/s. Settings changed every 10 s. Each row covers two windows, whose p50 of all requests is given; the generators were near their limit.

| Variant, with three loops | p50, ms | Packets/s of a node | Busy cores | Mean round trip of frames, ms |
|---|---|--:|--:|--:|
| The controller | 31; 31 | 8,300 | 2.0 | 4.8 |
| Neither pacing nor sharing | 41; 42 | 13,200 | 2.2 | 7.8 |
| Sharing alone | 33; 32 | 10,400 | 2.0 | 5.2 |
| Pacing alone | 45; 41 | 10,700 | 2.0 | 6.2 |
| Loop 0 owns all shared connections | 47; 30 | 9,000 | 1.9 | 5.6 |
| Pinned loops | 28; 33 | 8,400 | 2.0 | 4.8 |
| All threads on two CPUs | 29; 39 | 8,300 | 1.9 | 5.0 |
| A fixed delay of 1.5 ms, one window | 31 | 4,600 | 1.7 | 5.0 |
| A busy loop of idle priority on each CPU, so that none halts | 140; 76 | 6,600 | 3.5 | 8.4 |

- **Sharing matters more than the simulator says**, and thread placement not at all.
- **A wrong guess:** keeping the CPUs awake makes everything three times slower. The host does not have the cores that it shows.
- **One loop** needs 0.59 cores instead of 0.87 for the same load, in a third of the wake-ups, and has about the same latency.
- **The largest cause is none of these.** Three of the machines were four to ten times slower than the rest: see [high latency](high-latency.md).

The tolerance rose from 0.2 to 0.4 ms, because the simulated ordinary network paced at 50,000 requests/s, which made a read take 1.2 ms instead of 1.0. It is now exactly as fast as without pacing, at 50,000 and 100,000 requests/s.

## 24 machines

Twenty-four four-core servers held 4 million rows, with eight four-core generators. Their hosts withheld 0.6 to 0.8 cores on average. Each figure is one window of 10 s at 25,000 requests/s, in ms.

| Variant | p50 of all requests | p50 of a list | Packets/s of a node | Busy cores |
|---|---|---|--:|--:|
| Lists are not forwarded while a node paces | 20; 21; 25 | 28; 28; 41 | 10,000 | 2.0 |
| They are, as in all rows below | 21; 20; 26 | 27; 29; 42 | 10,000 | 2.0 |
| Parallel confirmation too | 22; 19 | 31; 26 | 10,200 | 2.0 |
| The urgent follower is not chosen by its delay | 21; 21 | 27; 25 | 9,900 | 2.0 |
| No relays | 20; 21; 19 | 26; 29; 25 | 9,900 | 2.0 |
| No pacing | 26; 23 | 37; 34 | 13,000 | 2.1 |
| The congestion delay is 1 ms higher | 21; 23 | 26; 27 | 5,700 | 1.7 |
| One loop, in a later run | 26; 29; 27; 25 | 31; 35; 34; 31 | 7,600 | 1.6 |

Only pacing itself is clearly above the noise. Many nodes hardly paced, so the first two rows differ little. Forwarding now stays on: in the simulator it takes a third off a paced list, for a read that is 1 ms slower.

**The estimator ratcheted.** At 75,000 requests/s and more, half of the nodes reported no congestion at a queueing delay of 3 to 4.6 ms and 15,000 to 18,000 packets a second. After each dip of the rate the jitter
had followed the delay. The higher rate then looked free, so the next dip was higher. With 2 ms added to the estimate, the same load had a mean SELECT of 40 to 47 ms instead of 47 to 63, at half the frames.
The free rate now rises only while the delay is near the lowest one, and `CongestionEstimatorTest` fails without that.

The servers then handled about 97,000 requests/s with 2.6 of their four cores. Three starved generators were the limit. A profile of the loops is flat: no method but the socket calls has over 1.2%.

## The estimator drifted

In ten minutes on 48 machines, the mean node's packets rose from 8,800 a second to 11,800. The mean hid a switch: node after node went from about 9,000 to 14,000, stopped pacing, and mostly stayed there.

The lowest delay crept towards the jitter. While its host starves a node, the rate is low and the jitter follows the delay, so each episode added a little, and under load nothing ever took it back.
Once the loaded delay was within the tolerance of the lowest one, the unpaced rate counted as free. Pacing then lowered the rate below 75% of that, which made the jitter follow the delay and ended the pacing.
`CongestionEstimatorTest` closes that loop with an episode of 3 s in each minute, and the old estimator stopped pacing in the twelfth.

| Option | Verdict |
|---|---|
| No expiry | A network whose jitter has risen for good would be paced at every peak |
| Creep only at a low rate | The episodes have a low rate |
| **The minimum of one unbroken minute below half the free rate replaces the lowest delay** | Chosen. Each value is a new measurement, so nothing adds up |

At 50,000 requests/s the drift cost no visible latency. It matters at higher rates, where unpaced nodes have collapsed.
