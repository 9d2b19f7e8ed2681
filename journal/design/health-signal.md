# One health signal

## The problem

A node that had a tenth of its CPU time kept its 85 leaderships, limited the whole cluster to two thirds of the offered rate, and reported no problem.
Killing it restored the full rate. The [existing detection](gray-failures.md) knew only disks and links, and deliberately excused a late echo if either end had stalled.

## What to measure

| Option | Verdict |
|---|---|
| The scheduler's wait time of the loop's thread | Not built. It is specific to Linux, and sees neither a hypervisor that withholds the CPU, nor uncompiled code |
| The latency of statements | Not built. A healthy gateway is as slow as the leaders that it calls |
| The time for which a task waits on the event loop | Chosen. The watchdog already posts a probe to each loop with every heartbeat, so it costs no timer |

**A wrong guess.** I first took the median of 11 probes, so that a single pause could not count. The simulator agreed, because there a starved loop waits before every iteration.
Linux often runs a thread that has slept at once. With nine busy processes on each CPU, the probes of a lightly loaded node were, in ms: 3 7 3 3 3 4 11 18 7 3 3 7 3 40 4 2 3 16.
So once the node led nothing, it counted as healthy, and 30 s after the fault it had 31 leaderships again; the p99 of the other nodes' clients was 350 ms.
The signal is now the mean of 14 probes, each limited to 40 ms.

## No stampede, no flapping

| Risk | Rule |
|---|---|
| All nodes are overloaded | A node is slow only if most of its live peers are four times faster, for 300 ms, which gives them time to report the same load |
| The first node's work overloads the second | Only healthy peers count towards that majority, so a second of three nodes keeps its leaderships |
| The node is fast only while it has no work | The problem ends at half the threshold at which it begins. Leaderships return in 40 steps, each only below that lower threshold. Each recurrence doubles the recovery time |
| A load balancer removes every node | `/ready` fails only if most peers are not degraded |

At first a node whose own clients overloaded it also counted as slow. That was wrong: the one node that served a bulk load or a saturating client failed `/ready` and shed its leaderships,
and a hot partition degraded its replicas' nodes in turn. Each probe now reads its thread's CPU time. If the loop has run for a third of the time since the previous probe, the wait is its own work.
That still keeps it from taking leaderships back, as uncompiled code should, but is no problem. The price: a node that keeps more than a third of its CPU time is not detected.

Catching up is part of the signal, but moves no leadership: one replica that waits for a snapshot would otherwise empty a node.
The frame pacer ignores the queue of an avoided peer. It takes the mean over all frames, so one peer of twelve at 20 ms would have added 10 ms to the cost of every frame. That is computed, not measured.

## A test that passed by its seed

`lossyNodeIsDetectedAmongStalledPeers` failed after an unrelated change of a timer. On release 0.3.0 it passes for 12 of the seeds 1 to 30.
An echo counted as late at four ticks, but is usually one tick old, so one retransmission timeout of 200 ms never counted, and the detector saw only double losses.
On links of up to 20 ms the limit is now three ticks.

## Result

With one of nine nodes starved, the slowest request of the other nodes' clients fell from 10 to 11 s to 2.3 to 2.8 s, and their p99 was normal after 3 s instead of never
([three runs each](restart-under-load.md#results-with-256-partitions)). No restart is involved, so the warm-up has no part in this. The goal of 1.5 s is missed: in one traced run, the node
reported its problem after 1.0 s and led nothing after 1.5 s, and the slowest requests were lists.

One weakness remains, seen in one run on three nodes. A node that stayed starved had 23 leaderships 30 s after the fault began, and reported its problem; probably it had counted as recovered once.
The effect on relays is tested only in the simulator.
