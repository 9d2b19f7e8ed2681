# Fewer packets on 48 nodes

**Problem.** At 2,000 deletes/s, 48 two-core nodes had a p50 of 60 to 65 ms while each process used half a core. Each pair of nodes exchanges about 100
messages a second, so nearly every message was a packet. [Performance](../design/earlier-release-figures.md#48-machines) has the results, and
[Replication](../../docs/internals/replication.md#pacing) the rules.

## Counts and floors

From `PacketCountTest`. The floors are estimates for a design that keeps the layout and uses no clock. The client's round trip is not included.

| Request | Serial round trips | Floor | Calls | Floor | How the floor would be reached |
|---|--:|--:|--:|--:|---|
| Read by key | 2 | 1.5 | 1 | 1 | The answer returns through the confirming follower |
| List of 3 rows | 4 | 3 | 4 | 4 | The same, twice. Covering entries would give 1.5 and 1, and make each update distributed |
| Insert with two references | 2 | 2 | 3 | 3 | |
| Update, leaf delete | 2 | 2 | 1 | 1 | |
| Reassignment | 4 | 3.5 | 2.8 | 2.8 | Its read as above |
| Move | 6 | 5 | 7 | 7 | Its two rounds of reads as above |
| Task or user delete | 4 | 3 | 5; 12 | 4; 11 | Steps leave while the deletion replicates |
| Project delete | 6 | 3.5 | 26 | 25 | The same on each level |
| Workspace delete | 9 | 4 to 5 | 105 | About 55 | The same, and no SET NULL step for rows that are deleted anyway |

The mix makes about 2.2 calls a request. Without any replication that is 4.4 packets, and a fifth to the client. So the target of four needs batching even on
the sparse links, where a message must wait 10 ms to halve the packets. Four packets and a p50 of 15 ms conflict unless lists make fewer calls.

## The rule for a frame

A frame costs the delay that it causes to other messages. The usual answer to such a problem is to send when the waiting so far equals that cost. With n messages in
a frame that gives an interval of cost / n, so a dense link waits for the square root of its load, and a sparse one hardly at all. The token bucket of
`--max-packet-rate` made all links wait equally, which is worst for the replication links that every request crosses.

The tunnel runs in other processes, so the time of a `write` does not show the cost. The round trip above its minimum does, and it excludes distance.
It also includes the peer's long turns, which on three saturated nodes would add waits for nothing. So pacing needs nine peers. Three nodes run as before, with eight more bytes a frame; I did not time them.

## Each part alone

Simulated: 48 nodes, 50,000 requests/s, 65 µs for each frame sent or received, one seed. The minimum round trip had been learned on a faster network, so the cost was higher than it would settle at.

| Variant | Frames a request | Read: p50, p99, ms | List: p50 |
|---|--:|---|--:|
| Before. It collapses; at 40 µs a frame it sends 11.8 | 8.7 | 371, 512 | 494 |
| Deferral, standbys and leaders, without pacing | 7.9 | 94, 376 | 331 |
| Pacing only | 6.0 | 11.8, 23 | 28 |
| **All** | **5.1** | **10.0, 21** | **24** |
| All but deferred outcomes | 5.4 | 10.5, 22 | 25 |
| All but standbys | 5.4 | 10.2, 20 | 24 |
| All but one leader for each copyset | 5.3 | 10.6, 23 | 26 |
| A cost of 2q or 8q instead of 4q | 5.8; 4.3 | 8.7, 16; 13.1, 33 | 20; 33 |
| Six replication peers instead of twelve | 5.0 | 9.4, 22 | 23 |
| No confirmation of reads, which is unsafe: a bound | 4.7 | 3.8, 15 | 12 |

On the machines I switched settings every 10 s within a run. Each figure is one such period, and differences below 10% are noise.

| Variant | Packets a request | p50 of all, ms |
|---|--:|--:|
| A cost of 1q, 2q or 4q, with both intervals below | 7.1; 6.6; 5.9 | 43; 41; 40 |
| 4q alone | 5.8 | 42 |
| With at least 6 ms between syncs of the WAL | 6.0 | 40 |
| With at least 1 ms between turns, so that packets leave in bursts | 5.7 | 41 |
| Six peers, in another run | 5.6 | 39 and 42 |

Standbys and deferred outcomes were within the noise there; only the simulator shows their share.

## Not kept

- **The two intervals.** Together they gained about 6%, and each is another mechanism.
- **Six peers.** One leader for each copyset gives most of the gain. Six peers would halve the sources of a repair, and move half of an existing cluster's partitions at its next change.
  The price of the chosen way: a failed node's leaderships go to four nodes instead of twelve, and an existing cluster keeps its leaders.
- **A fixed choice of the urgent follower**, by a hash of the node pair. I expected it to matter, and it changed nothing: 5.11 against 5.12 frames.
- **Counting each Raft message of a batch as one of n**, so that responses wait less. It only acted like a lower cost: 5.3 frames, and 9.3 and 23 ms.
- **Deferred removals of stale entries.** The background windows already send few of them.

Not built: answers through the confirming follower. By the bound above it is the largest remaining gain, up to half of 6 ms in a read's 10. It changes the argument for I6 and the path of a response. [It was built later](overlay.md).
One confirmation for each node pair saves no packet, since the rounds of all groups already share a frame.

## What I had wrong

- I expected latency to follow the packets. It fell by a third, not to 15 ms. The hosts report these machines at 99 to 100% of their two cores while the guests show 135% of 200%: the rest is the
  host's work for network and disk. Stolen time fell from 29 to 17% of a core, but the machines stay saturated. Even 30,000 requests/s have a p50 of 25 to 29 ms, against 33 ms before.
- TCP's counter showed 23 packets a request, because it includes the tunnel's own connections. The figures are from the tunnel's interface. About a quarter are bare acknowledgements.
- One run reported missing rows in three quarters of the generators. Three of the four loaders had started before the schema existed, and had exited. I discarded it.

## Giant deletes

On these machines an idle tree took 9.7 s and 1,000,000 direct children 12.7 s; the tree took 28 s under the mix, whose p99 rose from 165 to 200 or 230 ms. After a later change of the background windows, on new processes,
a tree took 9.5 s. Direct children then took 19.7 s, overlapping a second tree of 8.9 s. Release 0.1.0 had needed 3.8 to 6.4 s and 1.4 to 2.8 s on other machines, with the packet limit.
I did not separate the causes. The first suspect is that a loop has steps in flight to only two peers, at a round trip of several milliseconds that pacing lengthens.
The delete of direct children under the mix was still running when its cluster was stopped.
