# One window for all peers

**Problem.** On 48 idle two-core machines, a tree of 500,000 rows took 9.5 s and 1,000,000 direct children 12.7 s. Release 0.1.0 had needed 3.8 to 6.4 s and 1.4 to 2.8 s.
[The scheduler](background-scheduler.md) gave each peer a window, and allowed requests in flight to two peers. A loop sends too few requests to each of 47 peers for a window
to adapt, so a root had about 1,400 steps in flight for each round trip, on a cluster of any size.

Simulated figures have one seed, one loop a node, 4,096 partitions, a round trip of 1.2 to 3.2 ms, and the given cost for each frame sent or received. The simulator charges CPU
time for steps, but not for requests or log entries. Machine figures are single runs on a tunnelled network, with processors that differ by up to a factor of two.

## Roofline on 48 machines

| | Tree | Direct children |
|---|---|---|
| Steps | 860,000 | 1,000,000 |
| Requests. A loop's steps scatter over 4,096 partitions, so a level of the tree has two for each request at best | 340,000; 520,000 sent, with polls | 4,096; 15,000 sent |
| Frames, simulated | 110,000: 0.3 s of each node's network | 27,000 |
| CPU of the average loop, measured | 1.4 s, which is 130 µs for each row. Three nodes with 256 partitions need 35 µs in all | |
| CPU of the root's machine, measured | | 0.6 s for the scan, and about 0.5 s to send and finish steps, besides its replicas, the tunnel and the compiler |

So 1 s is out of reach on these machines with one request and one log entry for each sender and partition. The tree's profile is flat: evaluation 19%, application 13%,
sockets 12%, the log 9%, and about 20% for the requests themselves.

## Design

One window covers all peers of a loop. It sees every response, so it adapts within a few round trips. The load on a receiver is the same for any cluster size, since n senders
spread over n receivers, and a single sender's window grows until all nodes are busy.

The hard part was the delay to compare with.

| Base delay | Result |
|---|---|
| The minimum of single delays, as before | Under the mix nearly every delay exceeds it by far, so the window stays closed: 7.8 s simulated, 28 s on the machines |
| The minimum of a moving mean | 10.3 s simulated. One early, lucky sample held the base down |
| The same, but the window grows while the first mean forms | 0.5 s, by luck: the growth inflated its own base. Inserts took up to 1,042 ms in `CascadeCongestionTest`, whose bound is 300 |
| **The geometric mean of the first requests, which leave one burst at a time** | 2.1 s simulated, with updates at a p50 of 14 ms instead of 10 |

An idle loop first added 30 ms to the allowed delay. On a slow network that is on top of a base that is already long, and inserts took up to 292 ms. A floor of 60 ms gave 382 ms,
40 ms gave 248 ms, and 25 ms gave 185 ms, each the worst of 12 runs. I took 40 ms, since a round trip of steps takes about 10 ms on the idle machines.

One window lets a dead peer block the others, which separate windows did not. So stalled peers leave it. The pauses below one batch are gone.

## Before and after

| Cluster | Tree, s | Direct children, s |
|---|--:|--:|
| 48 simulated, 65 µs | 3.0 → 0.7 | 4.1 → 0.7 |
| The same at 50,000 requests/s | 7.8 → 1.6 | 0.8 after |
| 300 simulated, 130 µs | 5.3 → 1.6 | 5.9 → 1.5 |
| 1,000 simulated, 130 µs | 6.6 → 2.3 | 10.9 → 2.1 |
| 1,000 simulated, 400 µs, with earlier parameters | 22 → 23 and 29 | 19 → 8.8 |
| 46 machines, in the same processes, with earlier parameters | 4.4 and 8.3 → 2.5 to 4.0 | 2.8 to 5.0 after, without the linger below |
| 48 machines | 2.0 to 2.9 after; 4.5 for the first | 2.3 to 3.8 after |
| 46 machines at 50,000 requests/s, with earlier parameters | 10.6 to 15.9 after | 5.7 and 7.6 after |

I had feared that two peers would break 60 s on 1,000 nodes. They did not, but they made every size slow. At 400 µs a frame, 99.8% of the steps are sent after 10 s. The rest trickles
in while the nodes ping and fetch the placement, probably because the metadata leader's ordinary traffic already saturates it at that cost. I did not trace that.

Under the mix the machines are saturated before the delete: p50 was 59 to 71 ms without it and 84 ms with it, and p99 rose from about 280 ms to between 400 and 1,100 ms.
A factor of 1.5 or 2 instead of 1.25 made no difference there.

## Each further change alone

| Change | Result | Kept |
|---|---|---|
| Polls of wide levels, and their responses, are deferrable | 108,000 frames instead of 122,000 on 48 simulated nodes, in the same time | Yes |
| While a scan waits for a page, steps linger 1 ms for every 32 requests instead of 20 ms in all | The simulator's scan takes no time, so only the machines showed small requests: a root's loop used 2.3 s of CPU. Direct children went from 2.8 to 5.0 s to 2.3 to 3.8 s, on other machines | Yes |
| A partition holds a cascade's next batch until the last is applied | 141,000 log entries instead of 236,000, but no gain on the machines: 2.5 to 4.0 s with and without | No |
| A partition waits 15 to 40 ms for more steps | The same | No |
| An idle allowance of 100 or 300 ms | Within the noise on the machines | No |

## Relaying through the square root of the nodes

The prototype put the nodes in a grid. A step went to the node in the sender's row and the leader's column, over the messenger's relays, and a burst covered a column.

| Tree, 130 µs a frame | Direct | Relayed |
|---|---|---|
| 300 nodes | 1.6 s; 968,000 frames | 1.1 s; 698,000 frames |
| 300 nodes, if the relay also waits for more steps | | 7.7 s; 2,321,000 frames, with idle traffic. The wait looks like queueing, and closes the window |
| 1,000 nodes | 2.3 s; 2,506,000 frames | 1.0 s; 1,805,000 frames |

It saves less than I expected, 28% of the frames, because most are the replication of log entries that hold one or two steps, and the relay merges none of those. Part of the gain in time
is that the window charges a burst's frames once for a whole column. It would also keep a node's connections near 64 instead of 1,000, which the simulator does not charge for.

**Not kept.** On 48 nodes a burst already fills its frame. Above that, direct steps meet 60 s with a wide margin, and the prototype had no answer to a dead relay: the messenger's
answer, sending a late call again, would duplicate every long poll. It is the first thing to build if real clusters of 1,000 nodes turn out to be bound by packets.

## Followers sharing the scan

**Not built, only bounded.** The scan is 0.6 s of a worker thread, and overlaps the sending. Three scanners would save at most 0.4 s of 2.3 to 3.8 s, and the entries would then cross
the network to the root, which is the busiest machine. The gain needs followers that also send the steps and report their progress, which is a second driver protocol.

## Three nodes

A tree at 20,000 requests/s on 12 vCPUs, with earlier parameters, alternating in the same processes on a host that withheld CPU time: 4.7 and 3.6 s with one window, at a p50 of 6 ms for other
requests; 6.8 and 9.2 s with the old ones, at 4 ms. So part of the gain is that a cascade takes a larger share.

Followers used to apply all their deferred entries in one turn, which in a tree are thousands of deletions. They now apply a replica at a time. **I could not show a gain.** The second tree
of a process had a p99 of 47 and 38 ms before, and 39, 37 and 42 ms after. Three of the six runs without the change failed, and I had discarded their error output. A local repetition failed on an unrelated defect of `kindb.cascades`, which is now fixed.

The slowest type misses 50 ms by far. In two of three second trees, which share a seed, one delete of a workspace took about a second. The next section has the probable cause.

## Smaller cascades behind a giant one

I logged each slow level's estimated width, its time in the window's queue, and its round trips, on three loaded local nodes and in the simulator. There were two faults, and they multiplied.

- **Widths were too high.** A level inherited the number of all steps above it, but most of those set a user's references to NULL and have no descendants. A level of 3,750 steps was estimated at 25,000.
  On the real nodes, deletes with 31 and 43 direct children crossed the threshold of 1,024, and such levels waited 40 to 270 ms for the giant's window. Tombstones now inherit only the steps that can create one.
- **Deadlines saturated.** At 5 ms a step, every level of 12,000 steps had 60 s, and so came after all of an older giant. With the first fault, 2,500 rows were enough. The deadline now approaches 60 s without reaching it.

| `CascadeIsolationTest`: 5,000 rows during 50,000, simulated, one seed | Smaller delete, ms | Giant, ms |
|---|--:|--:|
| Alone | 55 to 59 | |
| Before | 273 | 572 |
| With the new deadline | 149 | 567 |
| With the new width too | 107 | 570 |

I had suspected the admission of deletes too, but it refused none in six trees. They deleted no workspace of thousands of rows, so I did not see that wait on real nodes.
Release 0.1.0 also hid such waits, since it acknowledged every delete after 100 ms.
The rest of the gap is rounds: in the four runs that were not saturated, a workspace's p50 was four to six times that of all requests, since it waits [eight times in series](delete-rounds.md).

### A window for narrow levels

The same test later failed at a slowdown of 3.06, and I first looked for the commit that had caused it. There was none: twelve seeds gave 1.1 to 3.5, and three of them were above 3. I next suspected a small window, the limit on
stale entries, and spilled tombstones. A trace showed none of them. Instead the smaller cascade's requests to one peer waited 120 ms for half of the previous burst to be answered. That burst held requests of the giant, which
the receiver ran last because of their deadline. It was a priority inversion.

| Twelve seeds | Slowdown beside the giant |
|---|---|
| One window | 1.14 to 3.47 |
| Levels below 12,000 steps have their own | 0.70 to 1.20 |

A figure below 1 is possible because the idle delete is the cluster's first. I presume that it pays for measuring its windows. Within each of the two windows, the inversion remains.

## Ten million children

On three nodes of 12 GB they took 17 s, against 1.8 s for one million. On nodes of 2 GB they took 54 and 59 s, with 46 µs of CPU for each row instead of 10. Gets are then 39% of the profile and
compaction 20%. A batch that misses the caches reads each row three times: without the disk, on a worker, and again on the loop. Its rows are locked, so the worker's values could be used. I did not build that.

## Controls that remain

| Control | Could the window or the memory budget replace it? |
|---|---|
| `PingLimiter` | No. A ping finds out why requests are late, so it cannot wait behind them. Without the limiter, 3 of 12 runs of the congestion test's workload exceeded its bound, with up to 473 ms |
| `PreparedBudget` | It already takes its memory from the budget. What it adds is an order that all nodes agree on, by age. The budget's overflow goes to the first holder on each node, so two large transactions could refuse each other for ever |
| `LargeCommitQueue` | No. A commit must reach all its participants at once, so it cannot leave in bursts, and the memory that it protects is on other nodes. Without it, [a load stalled](wide-transactions.md#many-wide-transactions-at-once) |

So background work still has six controls: the level's window, `WorkScheduler`, `BackgroundDispatcher`, `PingLimiter`, recovery's delay and a scan task's buffer size. The
numeric constants of the classes [counted before](background-scheduler.md#count) rose from 70 to 74. The audit and snapshot transfers now run as scheduler tasks, and keep their own concurrency limits.

## Depth

A level of a chain takes two round trips and a sync: 0.85, 2.3 and 6.3 ms at simulated round trips of 0.2, 1 and 3 ms. Refusing a deep chain would need a walk of the same length
before every delete in a self-referencing table, and a limit that depends on the network. So the [guarantees](../../docs/guarantees.md) state the depth instead.

## Three nodes, before and after the order of cascades was corrected

Before, at 20,000 requests/s, the second tree of a process took 2.9 to 3.4 s, and the slowest request type had a p99 of 905, 118 and 1,139 ms. Afterwards, on another machine and at 30,000 requests/s, three trees in turn
took 5.6, 4.3 and 3.1 s, with 140, 101 and 120 ms. The waits of a second did not recur, but these are not alternating runs.

## A cascade may double the delay

On 48 machines under the mix, a tree took 7.4 to 8.0 s, where release 0.3.0 had taken 4.1 to 4.6. I first suspected the new admission, the retained rows of an undo, and the benchmark's polls of `kindb.cascades`.
The machines' samples showed the window instead. The mean server was only 0.35 cores busier during a tree, and the bare round trip rose from 4.1 to 5.3 ms: by the quarter that the window allows.
The window had not changed, but the pacer had. Under 0.3.0 much of the base delay was a fixed wait for frames, so a quarter of it left more room for real queueing. That release doubled the others' p99, and this one raised it by 41%.

The goal allows a doubling, and the target of 2 ms provides it only where the base is 3 ms or less. So a cascade is now always allowed twice the base. Backfills and cleanups are unchanged, since no request waits for them.

| `GiantDeleteBenchmark tunnelled`, one seed | Tree, s | Read by key meanwhile: p50; p99, ms | Mean window | Before the delete |
|---|--:|---|--:|---|
| 48 nodes at 50,000 requests/s, 1.25 times the base | 2.7 | 13.1; 31 | About 7,000 | 7.3; 12 |
| Twice the base | 1.4 | 12.1; 41 | About 25,000 | |
| 18 nodes with 37% of the rows and requests, 1.25 times | 0.84 | 8.4; 18 | | 6.2; 10 |
| Twice the base | 0.75 | 8.2; 21 | | |

The small cluster hides the problem, since a burst to one of 17 peers is fuller than one to 47. The medians of the longer run are too high, because the simulated mix adds children to its lists as it runs.
