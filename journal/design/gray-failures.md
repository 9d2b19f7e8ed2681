# Gray failures

## The problem

A review on separate machines found that one cut link stopped cascades and all DDL until it was repaired, although every partition
kept a connected majority. One node with a slow disk or 20% packet loss raised everyone's p99 sevenfold or more. The status said healthy.
The failure detector knew only "up" and "down", and requests went only directly to a leader.

## A cut link

| Option | Verdict |
|---|---|
| Only move leaders to a node that reaches both ends | Not enough. On 48 nodes most callers share no group with the leader, so no failure detector watches that link |
| Let a follower forward partition requests | Covers one service. Catalog fetches, scans, lock keep-alives and metadata requests would each need the same |
| Relay all traffic, Raft included | The failure detector would have to try relays before it declares a node dead, which slows every failover |
| Relay calls in the messenger, and move leaders for Raft's sake | Chosen |

A relayed connection is an ordinary `Connection` whose link wraps its frames in a message to a third node, so calls, timeouts and replies needed no change.
It has a random session id, because call ids restart with each process: TCP's reset keeps an old response from a new process, but a relay would deliver it.
Calls that are open on the direct connection are not failed when the route changes. A link that is only busy with a large commit would otherwise never finish it.

## A degraded node

Each node assesses itself and says so in its heartbeats. A peer's assessment would blame the wrong end of a slow link half of the time; a node
whose links are *mostly* slow is the likely cause. If all nodes are overloaded, none ranks above another and no leader moves.
The signal is the round trip, not the gap between received heartbeats, because a node that loses what it sends still receives everything.

A wrong guess: once the lossy node led nothing, I expected writes to be fast. In the simulator, 4% of them still took 200 ms for ten more seconds. Each event
loop caches each partition's leader, and asked the lossy node for every redirect.

| Remedy | Slow writes among about 450, from 5 s after the fault |
|---|--:|
| None | 13 |
| Avoid a node after three redirects in a row | 14, in a run that differs in timing. Most loops had not had three yet |
| Avoid a node after one redirect, until any node names it as a leader | 2 |

After an ordinary move, the last rule costs one further redirect. Each loop still pays for its first request to the degraded node.

The event loop also waited for the file that bounds the hybrid clock. Its extension began 1 s before the clock reached the bound, and takes longer than that at 20 IOPS.
It now begins 3 s before, and the margin grows with the duration of the last write. A larger fixed margin makes the clock jump further at every restart.

A stall of seconds or a step of the wall clock still blocked the loops. Holding back *outgoing* frames would have let a timestamp above the bound reach the local log.
Instead the clock stops following the wall clock 100 ms below its bound, and only counts, which leaves 100 million timestamps. An *incoming* frame with a higher clock
waits in its connection until the bound is extended.

## Load that looked like a lossy link

A bulk load on three nodes sometimes made one report slow links and give up all its leaderships. I had assumed that a busy node blames itself. A trace of the ticks showed the opposite.
A stalled loop stretches its own ticks, so its echoes look young to it, while its *peers* count late ones. During a load, each node's ticks came 60 to 130 ms late
four to six times in 13 s. So the node to blame itself is the one whose timer is punctual while both peers stall. The claim above, that overload degrades all nodes alike, was wrong too: they cross the threshold at different times.

| Option | Verdict |
|---|---|
| A higher threshold | Delays every detection, and a longer stall still crosses it |
| Ignore links while this node is busy | Excuses the wrong end, and hides packet loss under load |
| Each heartbeat says whether its sender has just stalled, or has late echoes from most of its other peers | Chosen. A late tick counts only when the peer's next heartbeat offers no such explanation |

In `BusyClusterHealthTest`, the old rule degrades a node under alternating stalls, concurrent stalls and a delay on all links. The new one does not, and still finds a lossy node between its peers' stalls.
It cannot find one while a loop stalls at least twice a second. Three local loads with the old rule did not cross the threshold, so only the simulator shows the gain, and the false report is not shown to explain slow loads.

## Result

Five two-core servers on a tunnelled network, 256 partitions, 0.5 million rows, the mix at 3,000 requests/s through three healthy nodes, and a schema change
every 20 s. Each fault lasted 40 s. The p99 of all requests is that of the 25 to 35 s before it, and of its seconds 5 to 40. One run of each build, on the same machines;
percentiles are bucket bounds, up to 19% too high. Neither run had a wrong answer.

| Fault | Before this work: p99 before, during, ms | After: before, during | After: its first 5 s |
|---|---|---|--:|
| One link cut | 84, 5,382; cascades of up to 40 s, and a CREATE TABLE of 25 s | 50, 50 | 100 |
| One disk at 20 IOPS | 71, 4,525 | 42, 50 | 71 |
| One node loses 20% of what it sends | 42, 951 | 35, 35 | 2,263 |

The first seconds of packet loss remain bad: detection takes about 2 s, and the transfers then cross the lossy links. Healthy nodes also reported a missing link
to the lossy node for up to a second, three times. The warm-up of a restarted node (15 s) is tested only in the simulator; its effect on latency was not measured.
