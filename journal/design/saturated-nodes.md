# Inserts through a saturated node

**Problem.** An insert in `CascadeCongestionTest` took 369 ms on 70 nodes, and the bound is 300 ms. The test has one seed. With 20 seeds, four exceeded the bound at that size.
All times are simulated. A frame takes 600 µs at its sender and at its receiver, so a node handles 1,667 frames a second.

## Where the inserts waited

I suspected [the window](background-window.md) or [the waits for frames](overlay.md). I recorded each node's network queue when an insert started, arrived and was answered, and the first message of each frame at the gateway.
In the slowest inserts the gateway's queue was 85 to 120 ms long, and the median node's below 10 ms. An insert passes that queue twice.

| Cause | Evidence |
|---|---|
| The gateway was the metadata leader, and all watches expired together, since a revision had answered them together | 69 responses and 69 new requests within 200 ms, every 1.5 s. `CallRoutes` takes a long poll for silence, so up to 69 pings and their responses came with them. That is 165 ms of frames |
| The queue did not drain | It stayed above 80 ms for a second, while Raft's frames took most of the capacity. Pacing began at 1,000 messages a second for each loop, which the loops of a saturated node rarely reach. A window hardly reacts to one slow peer among 70 |
| A relay whose link to the destination was only idle returned the request | In one insert of 444 ms, the request crossed the gateway's queue three times and arrived after 222 ms |

No call timeout was involved: the shortest on an insert's path is 3 s. The inserts of 369 and 444 ms reached their leader a second time, after it had answered.

## Options

The worst insert of all runs, in ms. Every change shifts the random numbers, so a maximum is a weak statistic.

| Variant | 70 nodes | 32 nodes |
|---|--:|--:|
| Before | 369 (20 seeds) | 218 (20) |
| A random interval between pings | 282 (20) | |
| No pings for watches | 444 (20) | |
| Pacing at a queueing delay of 10 ms | 302 (20) | |
| That, and the random interval between pings | 241 (50) | |
| Random watch timeouts | 224 (20) | |
| Those, and a relay forwards what it returns (*W*) | 224 (20) | 303 (20) |
| W, and an idle window allows 25 ms instead of 40. The cascade takes 13% longer | | 268 (30) |
| W, and pacing at 15 ms | | 222 (30) |
| **W, and pacing at 10 ms** | 190 (20) | 167 (30) |

Random watch timeouts looked sufficient on 70 nodes. The other sizes showed that the cascade alone can build the standing queue.

## The mix was at its bound too

With these changes, the p99 of an update in `PacketCountTest` was 30.5 ms, and its bound is 30. Other seeds showed that it had never had a margin.
I lowered the longest wait for a peer's frame from 8q to 6q. Three seeds are weak evidence, as the row for 7q shows, and the margin is still small.

| Variant | p99 of an update for seeds 1, 2 and 3, ms | Mean frames a request |
|---|--:|--:|
| Before | 26.9; 29.5; 30.0 | 2.73 |
| The changes above, with 8q | 30.5; 28.3; 28.9 | 2.71 |
| With 7q | 25.4; 25.5; 35.5 | 2.76 |
| **With 6q** | 27.1; 24.8; 29.1 | 2.82 |

## Before and after

| Nodes | Worst insert of a run, seeds 1 to 20: median; maximum, ms | Maximum of seeds 21 to 40, after | Mean cascade, s |
|--:|--:|--:|--:|
| 8 | 112; 162 → 105; 149 | 118 | 1.5 → 1.6 |
| 32 | 178; 218 → 133; 178 | 242 | 2.7 → 2.2 |
| 64 | 177; 226 → 124; 210 | 195 | 2.6 → 2.3 |
| 70 | 230; 369 → 136; 169 | 171 | 2.6 → 2.3 |

| Giant cascade, one seed | Tree, s | Direct children, s |
|---|--:|--:|
| 48 nodes, 65 µs | 0.68 → 0.65 | 0.66 → 0.68 |
| 300 nodes, 130 µs | 1.67 → 1.71 | 1.49 → 1.48 |

## Costs

- The metadata leader answers a fifth more watches.
- 6q adds about 0.1 frames a request. The 48 machines sent 3.7 to 3.9 packets with 8q, and the target is 4.
- A relay with an idle link delivers a message twice. Relayable requests already had to tolerate that.
- A network whose jitter exceeds 10 ms now paces at a low message rate too, so a frame may wait up to 40 ms after its predecessor. None of this was measured on machines.
