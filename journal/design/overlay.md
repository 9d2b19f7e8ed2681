# Witnesses and an overlay on 48 nodes

**Problem.** After [pacing](packets.md), 48 two-core nodes at 50,000 requests/s still sent 5.7 packets a request, and a read took 31 ms. It made four hops
between nodes, two of them on one of 47 links with 100 messages a second each. Such a link either sends a packet for each message or makes it wait 10 ms.
[Echoes](echoes.md) have since replaced the witnesses. [Performance](../design/earlier-release-figures.md#48-machines) has the results.

## The model

With F frames a second spread over d links, a message waits d / 2F for its frame. Four packets a request leave a node about F = 2,500. A hop itself takes
1.75 ms on average: an echo beside the mix had a median round trip of 2.3 to 3.3 ms, with a long tail.

| Links | Hops to a random node | Wait at each, ms | One way, ms |
|--:|--:|--:|--:|
| 47 | 1 | 9.4 | 11.2 |
| 12, the replication peers | 1.7 | 2.4 | 7.1 |
| 8 | 2.0 | 1.6 | 6.7 |
| 6 | 2.3 | 1.2 | 6.8 |

The optimum is flat, so the overlay uses the links that the placement already has, and no replica moves. An earlier entry had rejected relays because they double the
hops; it had not counted the waits. A read is then 4.2 hops and the client's round trip of 3.5 ms, or 21 ms, and an update 5.4 hops and a sync. **So four packets and a p50
of 15 ms exclude each other on this network**, for any routing that I found. Without waits the same paths would take 11 and 15 ms.

## Each change alone

On the machines I switched parameters every 10 s within a run. Each row is one period; differences below 10% are noise, and the four clusters differ by more.
q is the queueing delay. Packets include one response to the client.

| Cluster | Variant | Packets a request | p50, ms: all | read | list | update |
|---|---|--:|--:|--:|--:|--:|
| A | Before | 5.4 | 58 | 42 | 102 | 43 |
| | Witnesses alone | 5.4 | 52 | 35 | 83 | 45 |
| | The overlay alone, with a fixed relay for each destination | 5.2 | 52 | 37 | 92 | 38 |
| | Both | 5.2 | 46 | 30 | 77 | 37 |
| | Both, and a frame costs 2q; 8q; 16q instead of 4q | 5.8; 4.8; 4.4 | 47; 45; 45 | | | |
| B | Before | 5.6 | 50 | 37 | 84 | 39 |
| | Both, 8q, 3 ms between syncs, fixed relays | 4.8 | 37 | 24 | 56 | 33 |
| | The relay whose frame leaves first | 4.8 | 34 | 23 | 52 | 31 |
| | The relay with the shortest round trip | 4.9 | 35 | 23 | 53 | 31 |
| | The sum of these two (*S*) | 4.9 | 33 | 22 | 50 | 30 |
| | S without the interval between syncs | 4.8 | 35 | 24 | 54 | 30 |
| | S, but 24q; 100q until the peer has sent a frame | 4.6; 4.4 | 31; 32 | 21; 21 | 48; 51 | 28; 28 |
| | S with 16q, and 48q; 100q until then. One node had lost half its CPU time by now | 4.2; 4.0 | 34; 37 | 23; 25 | 55; 62 | 30; 32 |
| B at 15,000 requests/s | Before | 11.6 | 19 | 14 | 33 | 15 |
| | Witnesses alone | 11.5 | 17 | 10 | 24 | 16 |
| | Witnesses and the overlay, 4q | 11.4 | 16 | 10 | 24 | 15 |
| | The same with 8q and 24q; with 16q and 100q | 8.8; 7.3 | 24; 34 | 15; 22 | 39; 58 | 20; 29 |
| C | A cost that grows with the message rate, about 17q | 4.3 | 35 | 24 | 54 | 32 |
| | Half that cost; one and a half times | 4.6; 4.2 | 32; 39 | 22; 26 | 49; 59 | 29; 35 |
| | 17q without the overlay; without witnesses | 4.9; 4.5 | 40; 39 | 27; 29 | 61; 66 | 36; 32 |
| D | Random copysets and a second relay, with 2q; 4q | 4.5; 4.1 | 32; 29 | 22; 20 | 48; 44 | 28; 26 |
| | **The same with 6q** | **3.8** | **28** | **19** | **42** | **25** |
| | The same with 9q; 13q | 3.5; 3.4 | 31; 33 | 21; 23 | 47; 50 | 27; 29 |

**The placement was the largest fault.** I had estimated from a random graph that 97% of the pairs share a peer. On clusters A to C only 57% did: the planner took the first of
equal candidates, which divides the nodes into blocks. So almost half of the calls still took sparse links. I noticed only because a second relay, meant for the last 3%, cut the simulated
frames from 3.7 to 2.9 a request. Random ties then cut them to 1.7 at the same cost.

| Share of the pairs within one relay; two | 48 nodes | 120 | 300 | 1,000 |
|---|---|---|---|---|
| The first candidate | 57%; 78% | 26%; 39% | 11%; 17% | 3%; 5% |
| A random one | 98%; 100% | 71%; 100% | 37%; 99% | 13%; 74% |

An existing placement is not changed for this, since nearly every partition would move. It keeps the first row until nodes join.

**The cost of a frame.** At full load, latency hardly depends on it: what the waits add, the shorter queues give back. At 15,000 requests/s a high cost
doubles the latency, because q never falls below the network's jitter of 1.2 ms. For cluster C I therefore let the cost grow with the loop's message rate. With the new placement
a constant 6q is enough, and that rule went. A network with much jitter and no shortage of packets still pays for pacing: in `PacketCountTest`, an update takes 15 ms instead of 10.5,
and a read 11 instead of 9.6, with 2.9 frames a request instead of 5.2.

**Bare acknowledgements** were a packet a request. The sockets' counters split them evenly:

- Between nodes, Linux acknowledges at once when a second small segment arrives before any reply. Hence the higher cost of a frame until the peer has sent one.
- To clients, it acknowledges a request that takes 40 ms, and often the next one. `TCP_QUICKACK = 0` after each response removed a fifth to a half of them in a loopback test, about 0.1 packets a request. Not adopted.

## Tried or sized, and left

| Option | Result |
|---|---|
| Six replication peers | Simulated with the old ties, at a cost of 16q: 2.4 frames and a read of 17 ms, against 2.3 and 17 ms. With 18 peers: 2.0 and 18 ms. The links are denser, but fewer pairs have a relay. It would halve the sources of a repair, for nothing |
| No standbys | 4.7 packets and 32 ms against 4.6 and 31. A deferred append now rides on the next frame anyway. They stay for clusters in which the overlay reaches few nodes |
| All frames leave together, every 3 or 5 ms | 6.1 and 5.4 packets, 51 and 47 ms, against 5.2 and 46 |
| At least 0.5 to 3 ms between turns | Up to a fifth less CPU time in the machine, and no lower latency |
| A list's confirmation overlaps its row fetch | Simulated without that confirmation, as a bound: 40 ms instead of 45. A witness costs only 0.8 hops more than a plain response, and the overlap would need a second response |
| One frame confirms all groups for reads at the leader's own node | Not built. Such a read needs a round trip to a follower either way, the rounds already share a frame, and they were 1.5% of the CPU time on three nodes |
| The follower vouches on the way in | Not built. It would not carry the leader's read timestamp to a majority |
| The follower acknowledges a commit to the gateway | Not built. It saves 1.2 of an update's 5.4 hops, and about 2 ms of the median, but a commit would be acknowledged before its leader knows of it |
| Covering index entries | By counts: lists make 0.83 fewer calls a request, and updates, which become distributed, 0.6 more. The pacer sets the frames, so no packet is saved. A list would take half as long |
| A one-phase insert | It saves 0.36 calls a request, all of which are deferrable and ride on other frames |
| Other collectors | Young pauses take 25 ms about every 10 s, and a request passes five nodes, so they set the p99. On four nodes each: the parallel collector 17 ms, with the same total; young generations of 10% and 3% of the heap 18 and 8 ms, with twice and three times the total |

## What I had wrong

- I expected the overlay and witnesses to reach 20 to 25 ms at once. They gave 46, on machines that had 58 before. The loop waits for a CPU about as long as it runs, and the choice of
  relay matters because the machines differ: q was 1.5 ms on the fastest and 10 on the slowest.
- I blamed the sparse links for all bare acknowledgements. They stayed at one a request when the frames were halved.
- Both mutations of the witness's check survived 300 seeds. A gateway that has noticed a silent node sends it no batches, so no seed brought one to a deposed leader on another node. Half of the
  suspensions now stop two nodes together, and seeds 32 and 178 caught them.
- A relay was first kept for each destination, and replaced after a late response. Choosing for each message needs no such state, once a relay returns what it cannot deliver.
