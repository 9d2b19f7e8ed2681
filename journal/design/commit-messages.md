# Fewer messages for a commit

**Problem.** Each participant of a commit costs the gateway four messages: the prepare, its vote, the outcome and its response. The vote takes four hops, through the leader in both directions.
[The bounds](message-bounds.md) suggested two changes. One was built.

## Outcomes as one-way batches: built, for a small gain

The outcomes that no client waits for, mostly those of inserts, go to each node as one message for a turn. The node names the durable batches in one receipt every 500 ms.
[Partitions](../../docs/internals/partitions.md#votes-and-outcomes) has the rule.

| Simulated: 48 nodes, 4,096 partitions, 50,000 requests/s, 65 µs for a frame; seeds 1 and 2 | Messages a request | Frames | p50, ms | p99, ms |
|---|--:|--:|--:|--:|
| Through 24 gateways, calls | 10.13; 10.07 | 9.17; 9.14 | 8.6; 8.5 | 27.8; 27.6 |
| Through 24 gateways, batches | 9.75; 9.71 | 9.19; 9.20 | 8.6; 8.3 | 27.8; 26.1 |
| Without gateways, calls | 10.19; 10.05 | 6.71; 6.71 | 13.4; 13.0 | 41.5; 40.7 |
| Without gateways, batches | 9.75; 9.68 | 6.69; 6.71 | 13.2; 12.9 | 41.4; 40.4 |

Six real nodes and two gateways on three shared CPUs served 2,000 requests/s, before reads were confirmed by echoes. A switch in the running processes alternated every 4 s, for 20 pairs of windows.
With batches, the loops and I/O threads used **0.987 ± 0.011** times the CPU time, and sent 0.993 ± 0.005 times the TCP segments.

- **It saves 4% of the messages, and no frames.** The wrong guess was that each response had a frame of its own on a thin link. It was deferrable already, and shared one.
- The CPU gain is within its error. The receiver still passes each outcome to its partition's loop as a local call, which costs about as much as the remote one did.
- While calls still took relays, batches raised the frames without gateways by 2 to 4%, since a one-way message took the direct link.
- A watermark cannot acknowledge them, as first proposed: a batch can be lost, and its partitions become durable in any order.
- Receipts every second would halve their number. But a leader delivers an outcome itself after 5 s, unless a later prepare has reported it, so each pause of a gateway would cause twice as many such deliveries.

## A follower's vote straight to the gateway: not built

The condition was a gain of 10% with I2 kept. An unsafe switch had lowered the p50 of 48 machines from 8.7 to 7.4 ms, and raised the p99 from 82 to 142. It ignored the leader's sync, and switching off the pacing alone gave 7.7 ms.

The prototype measured both safe forms: 12 servers and two gateways on three CPUs, 4,000 requests/s, no read confirmation, and frames every 4 ms, so that a hop takes 2 ms on average. Three windows of 6 s each, alternating:

| Vote | Messages a request | p50 of all, ms (each window) | Insert | Update |
|---|--:|--:|--:|--:|
| Through the leader | 7.89 | 6.94 (6.84; 6.71; 7.30) | 12.5 | 10.6 |
| The leader and a follower each answer after their own sync | 8.57 | 6.72 (6.60; 6.48; 7.14) | 9.6 | 8.7 |
| The leader syncs first, and only the follower answers | 7.91 | 6.74 (6.68; 6.67; 6.89) | 10.0 | 9.2 |

Writes gain 13 to 23%, but **the mix's p50 only 3%**: 69% of the requests are reads, so the median request is a read or a list in every row. The first form also costs 9% more messages.
Either would let a client see a vote before its leader knows that it is replicated, which every rule that rests on "a vote is applied before it is announced" would have to allow.
It is worth building if the latency of writes becomes the goal.
