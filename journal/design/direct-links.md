# Direct links, and pacing above a fixed tolerance

**Problem.** On 192 machines a request had 23 messages instead of 15, nearly all through [relays](overlay.md). Gateways had no relays. Twelve local nodes took a wait for a CPU for congestion, and added relays.
Behind gateways, 48 machines were faster without [pacing](pacing-controller.md). Each part had to show its gain again, now that [echoes](echoes.md) confirm reads. [Replication](../../docs/internals/replication.md#pacing) has the rule.

All figures are simulated as in [echoes](echoes.md#each-changes-gain-simulated), from one window each, without gateways unless a row says so. Nothing here has run on separate machines yet.

## Relays are deleted

| Messages; frames; p50 in ms | With relays | Without |
|---|---|---|
| 0.5.0, 48 nodes, 50,000 requests/s | 10.6; 6.0; 9.3 | 10.4; 6.0; 9.2 |
| The same with 65 µs for each frame | 10.7; 5.8; 9.3 | 9.5; 5.6; 8.2 |
| 0.5.0, 48 nodes, saturated: thousand requests/s | 637 | 634 |
| Echoes and batches, 48 nodes, 50,000 requests/s | 10.0; 6.9; 13.2 | 8.4; 6.9; 12.1 |
| Echoes, 192 nodes, 200,000 requests/s | 17.6; 9.3; 23.2 | 10.9; 9.5; 14.9 |
| Echoes, 192 nodes, saturated by 32,256 connections | 15.9; 3.4; at 693,000/s | 11.1; 3.9; at 663,000/s |

On 24 real machines they had shown no gain either. The one gain here is 4% at 192 saturated nodes, for 43% more messages, whose CPU time the simulator does not charge. Relays also empty the direct links, on which echoes travel.
So each link is direct, for nodes and gateways alike, and a call takes a relay only while its link is down. A request has 10.4 messages on 48 nodes, and 10.5 on 192.

The prototype gained a third from relays when saturated on 48 machines. If real machines repeat that with KinDB's pacing, the parent of commit a312b98d has the overlay.

## The estimator is deleted

It told the network's jitter from the delay that the frames cause, with 17 constants, and had needed three fixes: it never ended, it ratcheted, and it drifted. I now saw a fourth fault. When saturated, the gateways took their delay
for jitter and hardly paced, with q at 0.2 ms against the nodes' 5.1. A fixed tolerance has no such state.

| p50 in ms, without relays | Estimator | 1.2 ms | **2 ms** | 3 ms | No pacing |
|---|--:|--:|--:|--:|--:|
| Gateways, 50,000 requests/s | 6.5 | 7.2 | 7.0 | 7.2 | 7.3 |
| Their frames | 9.3 | 8.8 | 10.8 | 11.2 | 11.5 |
| Gateways, saturated: thousand requests/s | 474 | | 686 | | |
| 48 nodes, 50,000 requests/s, lists in batches | 12.1 | | 10.5 | 10.9 | |
| 192 nodes, 200,000 requests/s | 14.9 | | 10.1 | | |

The estimator's best row is one where the nodes paced and the gateways did not. The real machines were 12% faster there without any pacing, so I chose the tolerance at which that load hardly paces.

- **A wait for a CPU still counts as congestion**, on purpose. Fewer frames are less work, and no relay adds any.
- **The price:** jitter above 2 ms makes a busy node pace for nothing. `FramePacingTest` bounds the added delay, where it used to require that pacing ends.
- With windows of 100 ms, a sudden overload took an update's p99 to 50 ms, against 37 with the estimator's rule for surges. Windows of 25 ms gave 28, but then an idle node's heartbeats filled only one window in four,
  and a node with high latency was no longer noticed. So only a busy window ends early.
- A connection's lowest round trip rises by only 1 ms in 10 s. After a change of the route, an idle cluster therefore paced, and a lone workspace delete took eight round trips instead of five. Hence the tolerance of 10 ms without two busy windows.

Shared connections, deferrable messages, standbys and paced syncs stay. Their own gains were not measured again.

## Not kept: failing the calls on a cut link

Calls that are open when a link is cut wait for their timeout of 3 s, although the detour exists after 0.8 s. Commit 21ba222e failed them at that point. But a ping also fails behind a large frame on a slow link,
so a commit of 7 MB was sent again and lost its row locks. A fix has to repeat only small reads.
