# Where a request waits on 48 machines

## The questions

Written before the runs. A read by key spends 13 ms in its gateway, at a bare round trip of 3.2 ms. How much of that is the wire, the pacer, relays, hand-offs between loops, and the run queue?
Which thread placement and loop count are fastest when another process handles the packets? Do fewer hops or fewer packets win once the hand-offs are cheap?
Local nodes cannot answer these, since their packets pass no tunnel and their hosts withhold nothing. With fewer than 48 nodes, too few pairs need a relay.

Before the last run, on 18 machines: how often is forwarding suspended on real hosts, and how many requests meet an outdated route? Are one or two loops faster than three?

## Method

A temporary build changed its parameters every 3 or 4 s, in shuffled rounds and at the same instant on all nodes. The first second of each window is discarded. It timed every frame, hand-off, sync and call, so the figures are means of all of them, and no sampled traces.
Servers had four cores and three loops, and held 1.5 to 5 million rows, without moves or DDL. The runs used 127 core-hours. The generators reported no wrong answer at the fixed rates. Saturated traffic was cut off without a verdict, and the final rows were not compared.

| Cluster | Servers; generators | Withheld cores of a server | Bare round trip under the mix, p50 | p50; p99 of all requests before any change, ms |
|---|---|--:|--:|---|
| A | 48; 8 | 0.03 | 2.2 | 10.3; 47 |
| B | 48; 16 | 0.6 | 3.7 | 26; 191 |
| C | 48; 16 | 0.55 | 3.7 | 21; 169 |
| D | 18; 3 | 0.35 | 2.7 | 13.7; 101 |

**The hosts decide more than any parameter.** The same code is within twice the limit on A, and twice as slow on C. On B and C one window differs from the next by 8 to 9%, even at equal withheld time, so a gain below 10% is not established there.

## A read's time in its gateway

Means in ms at 50,000 requests/s. A read makes three hops: to the leader, to its confirming follower, and back.

| | A | C |
|---|--:|--:|
| A hop on the wire, with the tunnels and the receiver's wake-up: half the round trip of frames | 1.24 | 2.40 |
| The wait for a frame | 0.38 | 0.84 |
| A hand-off between loops, of which a hop has 1.3 | 0.20 | 0.38 |
| Three such hops | 5.6 | 11.2 |
| Relayed messages, for each request of any type | 0.3 | 1.3 |
| **The measured call** | **5.4** | **12.1** |

So nothing is missing. The 13 ms are three hops, not one round trip, and a mean, where the 3.2 ms were a median. **Two thirds are the wire.** The pacer has a fifth, and hand-offs an eighth.

The loops' run-queue time, 0.7 s in each second, is 60 to 80 µs for each of their 9,000 to 12,000 turns. It does not fall when they may use the idle CPUs, so it is probably the wake-up of a halted virtual CPU.
A turn costs 80 to 100 µs, and a frame's `write` 30 to 40 of those. A request causes 11 messages, which is why it costs 900 µs while frames hold 1.3 to 1.7 of them.

## Threads

The p50 of all requests on A, in ms, as the median of two to four windows.

| Variant | p50 | Loops' CPU; run queue, cores |
|---|--:|---|
| **Pinned loops, other threads on the spare CPU, as before** | **10.2** | 0.93; 0.83 |
| No placement | 11.8 | 0.87; 1.13 |
| Loops anywhere on three CPUs; on two; on all four | 11.8; 11.2; 12.7 | 0.85; 1.14 |
| Time slices of 0.1 ms, pinned; not pinned | 10.8; 13.6 | 0.96; 0.76 when pinned |
| `SCHED_BATCH`, not pinned | 11.7 | 0.86; 1.12 |
| A loop runs an idle loop's turn itself, instead of waking it | 11.0 | 0.88; 0.76 |
| Loop 0 owns all shared connections, without waits or relays; each loop a third, likewise | 9.4; 10.3 | 0.85; 0.53, against 0.97; 0.76 |

- **A wrong guess: unpinning.** It raises the run-queue time by a third. The guest kernel is configured to pack threads onto few CPUs.
- **A wrong guess: hand-offs.** Running the other loop's turn removed a fifth of the wake-ups and up to half of a hand-off's delay, on A and B, and no latency. It needs a lock around each loop, so it was dropped.
- **One owner** gained 9% on A, but lost 7% on B, was equal on C, and lowered the saturated rate by 7% on B. It was dropped.
- **One loop**, pinned, on D: 0.58 cores instead of 0.84, a run queue of 0.09 instead of 0.65, and a p50 of 10.0 instead of 12.3. It ran later, and at equal withheld time the gain is about 10%. Two loops had 14.0, on worse hosts.
  On 48 machines it gained nothing and saturated a sixth lower ([below](#beside-release-040)), so the default stays.
- **Workers on all CPUs** cost 4 to 9% on B. So they still leave the spare CPU only under a backlog, which now includes their run-queue time. On local nodes that rule [shows no gain](cold-restart.md#the-prefetch-and-the-workers-placement-each-by-itself).

## Frames

| Variant, on A at 50,000 requests/s. The first four are not pinned, and run idle loops' turns | Frames/s of a node | Bare round trip | p50, ms |
|---|--:|--:|--:|
| The controller | 8,100 | 2.0 | 12.4 |
| No waits, no relays | 9,400 | 2.2 | 11.4 |
| Relays always, and a cost of 3 ms | 6,300 | 1.8 | 13.1 |
| No relays, and a cost of 6 ms | 6,000 | 1.7 | 14.6 |
| Pinned: the controller; no waits or relays; that with parallel confirmation; no pacing at all | 8,900; 10,000; 10,100; 11,600 | 2.2; 2.4; 2.5; 2.8 | 10.8; 10.3; 11.0; 11.4 |

The optimum is flat: what a frame's wait adds, the wire gives back. These were within the noise on B and C, or worse: a cost that grows with the messages of a frame, a cost for each link, pacing that outlasts the congestion, the urgent follower by its delay,
no standbys, unpaced syncs, a pause of 350 µs between turns, and a poll timer of 3 ms. In the simulator, avoiding a silent follower lowered only the p99 of reads, by 9%.

## Kept

| Change | Its own gain |
|---|---|
| No relay while direct links have frequent messages | Measured with relays off. On A, a statement's mean fell from 20.7 to 18.7 ms at 130,000 requests/s. At 170,000 to 190,000 it fell from 31 to 21, in windows with a tenth less traffic. Saturated on C, with a similar rule: 24% fewer messages, calls 5% faster, and the same rate |
| `TCP_QUICKACK` is cleared after a slow response | Saturated on C: 3.3 packets a request instead of 3.7, and 170,000 requests/s instead of 161,000, with ranges that overlap. An earlier entry had rejected it for fast responses, where it saves little |
| Idle time before a load counts as no pause | Simulated, a step from idle to an overload, three seeds: the p99 of updates from 250 to 450 ms after it was 52, 48 and 43 ms, and is 38, 37 and 42 |
| The estimate falls faster once the delay has halved | The same: the p50 of reads in that period fell from 14.2, 13.6 and 14.6 ms to 12.7, 12.8 and 13.8. With all kept changes, the p99 of reads in `PacketCountTest` fell from 21 to 16 ms. Neither ran by itself on machines |
| [Forwarding resumes, and routes are refreshed](outdated-routes.md) | See there |

A threshold of a third instead of a half recovers faster still, but then sends 5.03 frames a request where `PacketCountTest` allows 5. That test's steady state has 5.25, so its bound holds only during the recovery.

## Beside release 0.4.0

Three clusters ran in turn on the same 48 machines, whose hosts withheld 0.45 to 0.7 cores. The latencies cover 8 to 11 s of each trial. **The kept changes show no gain there, and neither does one loop.**

| | 0.4.0 | Commit e32c997e | With one loop |
|---|---|---|---|
| p50 at 50,000 requests/s, ms | 28; 25; 41 | 30; 25; 40 | 28; 34; 40 |
| Its p99, ms | 236; 174; 373 | 233; 175; 411 | 192; 245; 318 |
| Saturated, thousand requests/s | 157; 207; 129 | 133; 196; 157 | 132; 166; 110 |

## What stands in the way

- **The p50 and p99 on starved hosts.** With half a core withheld, three bare round trips in series took 11 ms at the median and 52 ms at the p99, under the mix on another such cluster. No request of three round trips can then have a p99 of 50 ms.
  On A every simple type but the list was below 50 ms, and the list had 45 to 60.
- **The saturated rate** was 160,000 to 210,000 requests/s for every variant, so **1.4 times that of 0.4.0 is missed.** The clients wait for their answers, so the rate is their number divided by the latency, and 0.9 cores of a server stay idle.
  On C a statement took 77 ms on average, and a read's call 27: three hops of 4.3 ms on the wire, 3.7 in the pacer and 1.4 in hand-offs. A higher cost moves time from the first to the second.
  On B, about 85% of the statements above 1 s were lists, and they held a twentieth of the connections. Eight generators cannot send more than 190,000.
- **Fewer hops** need a lease, and so a clock, or a follower that acknowledges a commit to its gateway. Neither was tried.

## One machine

Three nodes on 12 quiet CPUs, in seven runs that alternated with release 0.4.0 on two machines. The build has every change of that day, not only these.

| | 0.4.0 | With these changes |
|---|---|---|
| Saturated, thousand requests/s | 78, 83, 90; 90, 83, 82, 77 | **63**, 85, 89; **66**, 86, 84, 75 |
| p99 at 40,000, ms | 4.5, 9.4, 5.0; 9.3, 6.1, 6.8, 4.7 | 5.0, 6.4, 6.8; 4.9, 6.2, 5.1, 7.8 |

The medians are equal, but the new build's first run on each machine was a fifth slower, for an unknown reason. I suspected the workers' new rule. In the logged slow run they used all CPUs during the load and in the last 4 s, as they did in the run of 86,000.
