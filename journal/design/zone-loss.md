# Why a zone's loss stalled 48 machines

## The problem

Killing 16 of 48 nodes under 50,000 requests/s gave a p99 of 1 to 11 s for 26 s. Nine local nodes needed 0.5 s, and 48 simulated ones 1 s.
The suspects were relays through dead nodes, the pacer, elections, stale routes and barriers. **All of them were wrong.** The two small models had their data in memory.

## What the logs show

The nodes had logged their slow statements, and a probe the CPU time and the run-queue wait of their threads.

| Seconds after the kill | Reads by key above 1 s | Median of all reads by key, ms |
|---|---|--:|
| 0 to 4 | Scattered | 400 to 800 |
| 5 to 12 | About 100 a second. Their quartiles differ by 0.1 to 0.2 s, and rise steadily from 1.1 to 3.3 s | 35 to 70 |
| 13 to 15 | Almost none: the calls time out at 3 s, and queue again | 50 to 240 |
| 16 to 20 | 7.5 s, rising to 9.3 s. The waiting statements use up the generators' connections | 800 to 2,700 |
| 20.2 | One node reports high latency and gives up its leaderships. About 2,000 slow statements end in the next second | |

Durations that close together are one first-in, first-out queue whose arrivals exceed its service. The node that ended the stall had restarted 50 s before the kill, so its block cache was cold.
Its workers waited for a CPU for 18 s in each second, against 0.8 to 8 on the other survivors and 0.3 to 2 before the fault. They were confined to the one spare CPU, which they shared with the tunnel, and got 0.64 of it.
So the queue was that of its reads from the disk. That is inferred: the queue's length was not logged. No health sign covered it, since the loops, the syncs and the links were all as fast as elsewhere.

## Options

| Option | Verdict |
|---|---|
| Merge a repeated read with its waiting load | Not built. It saves the jump from 3 to 7.5 s, but the queue still grows |
| Count the node as degraded, which moves all its leaderships | Not built. That ended the real stall, but the six peers that are left then get a sixth more work each, all of it cold, when they are near their own limit |
| **Move a share of the leaderships while the backlog grows** | Chosen |
| **Cancel the waiting loads of a leadership that has ended** | Chosen. Otherwise the backlog of the moved groups still has to be read |

Three wrong steps, on six simulated nodes of which one gets 1.6 to 2 times the reads that it can serve:

1. I measured the age of the oldest waiting read. It keeps growing for a whole queue time after the arrivals have fallen, so the node gave up all 84 leaderships. The signal is now the wait that a new read would have.
2. For 1.5 s after a peer's death a node still lists its link, so it outranked every live peer and had no target. It then gave up seven eighths at once. It now ranks itself as its peers do, and a step is at most a quarter.
3. Without the cancellation and with that late start, the backlog took 5 s to drain, and the slowest request 6 s.

## Result

The simulator now has a capacity for each node's reads. `FailoverBenchmark` with `-DreadCostMicros=250 -DcoldFactor=3` and `tunnelled 25 kill 16 0`, one seed. The cold node is slightly overloaded even before the kill.

| Build | p99 in seconds 1 to 8, ms | Slowest, s |
|---|---|--:|
| Before | 461, 1,049, 1,609, 2,117, 2,579, 2,929, 1,556, 1,591 | 6.7, and rising |
| Moving a share | 443, 536, 143, 49, 37, 35, 37, 49 | 2.6 |
| And cancelling loads | 410, 431, 69, 48, 37, 34, 37, 42 | 1.7 |

It cannot help if most nodes are short of reads. The real survivors were 75 to 90% busy, so the first four seconds of that run were a shortage of capacity.

## Workers on all CPUs

That node's workers were at their limit while 0.4 cores of the machine were idle. [Confining them](thread-placement.md) protects the loops' tail, which is worth nothing once requests wait longer for a worker.
So they now use all CPUs while the read delay has been 10 ms in two samples, and for 10 s afterwards, as the compiler does with a backlog.

One node with three loops on four CPUs, `--memory 512M` and 2.8 million rows, in two alternating runs. Other processes took about half of those CPUs, which favors the variant that can choose among them, so the factor is an upper bound.

| Workers | Saturated, requests/s | p99 of the slowest type at 4,000 requests/s, ms |
|---|---|---|
| On the spare CPU | 5,089; 6,291 | 3,441; 1,393 |
| On all CPUs while reads wait | 10,512; 10,636 | 1,032; 87 |

## The second run on 48 machines

**With all of this, the zone's loss was worse:** a median of 2.3 s for all of its 36 s, and 43 s at most. These hosts were worse too. Before the kill, 11 of the 32 survivors were degraded, and the hosts withheld 1 to 2.6 of the four cores from ten of them.

- **Capacity.** Without a zone, a write needs both remaining replicas, and a group whose two replicas are starved must be led by one of them. Moving leaderships cannot help there. I take that for the cause of the median, but did not trace it.
- **Shedding worked where a healthy peer existed.** One node went from 198 leaderships to 114, and its read delay from 2.3 s to none, within 8 s.
- **A bug caused the second peak.** Every sign required a healthy majority of the peers. One node lacked two cores throughout, but its signs ended when that majority was lost, and 10 s later it was "healthy again".
  Its degraded peers then passed it their groups, from 57 to 132, and its read delay exceeded 14 s. It could not report slow reads for 6 s either, for the same reason.
  Only becoming degraded needs that majority now, since that is what could start a stampede. Staying degraded, taking leaderships back and slow reads compare with the healthy peers alone. Two simulator tests fail without that; it was not run on the machines.
- **After the zone's return** about 20 global barriers delayed commits by 0.3 to 3.2 s each. The mix needs none, so they were probably lists at their eighth restart. That is open.

A next step is to let a read delay of seconds lower a node's rank, so that it may also pass groups to degraded peers.

## A starved node

Its slowest requests, 2.6 and 5.7 s, had two causes. Three local nodes with one CPU and 455 leaderships each were traced.

- **Lists slept.** A list that restarts twice measures a round before its barrier. That round had waited for the starved node, so the list then slept until the next multiple of 4,096 ms. Three of them ended in the same millisecond, after 4.1 to 4.3 s. A slow round is now repeated first.
- **The handover began after 1.0 to 2.1 s.** Each step waited for a timer of a loop that runs late. A probe now counts up to 50 ms instead of 40, and up to 100 ms after another late one, so two can suffice. Loop 0's probe counts in its own tick instead of the next,
  and the transfers start in that tick instead of at the next check. Ranking the voters of 455 groups took 10 to 19 ms of CPU time, so up to 0.2 s on that node; groups with the same members now share the result.

In `StarvedNodeTest` the second change shortens the time until the other clients' p99 is normal from 1.6 to 1.4 s for a node, and from 1.4 to 1.2 s for a zone.

On nine nodes, all of these together took the slowest request of the other clients from 2.6 and 5.7 s to 1.1, 1.4 and 1.3 s, and with a starved zone from 2.0 and 2.3 s to 1.5, 1.3 and 1.5 s
([all phases](../../docs/performance.md#failures-and-restarts)). Those runs do not separate the changes, and their data fits in memory, so they say nothing of slow reads.
Three local nodes on a busy machine still had 2.5 s once, before the last change of the probes, in a process's first handover: 1.1 s until the problem, and 1.2 s for the transfers. A traced one with compiled code took 0.25 s.
Followers could instead elect a successor without the starved leader, as after a pause. I did not build that, since it loses the row locks.

**Still open.** After four of the six returns from a kill, a late second had a p99 above 50 ms, for the others or for the pool. Three of them came 34 or 35 s after the restart.
Both the last leaderships and the script's `kindb check-restart`, which shares the generators' CPUs, end then. I did not find out which it is.
