# Restarts under load

## The problem

A node's return cost far more than its absence: at half of the saturated rate, the p99 of the next 25 s was about 5 s.
The suspects were uncompiled code, catch-up, empty caches and early leaderships.

## The cause

Three nodes with two CPUs each served about 8,500 pgbench transactions a second on a quiet machine, with release 0.3.0. One node was away for about 10 s, and then got a third of the clients.
The first seconds include pgbench's own connecting and preparing, which alone gives a p99 of 80 to 140 ms.

| The node | p99 of its own clients, by windows of 4 s, ms | p99 of the other clients |
|---|---|---|
| Was only paused, so its code is compiled | 616, 20, 20 | 418, 20, 21 |
| Restarts, and gets leaderships but no clients | | 358, 21, 19, 31, 44, 29 |
| Restarts, and gets both | 5,458, 4,853, 2,678, 175, 21, 30 | 308, 41, 59, 23, 21, 35 |

So catch-up, caches and leaderships cost a few hundred milliseconds once, and the seconds come from the gateway's uncompiled code. The data was small, so this says little about empty caches on a large node.

## Options

| Option | p99 of all clients, ms | Period, s |
|---|--:|--:|
| None, three runs | 5,338; 4,886; 3,975 | 24 |
| Only the first compiler, two runs | 4,997; 3,808 | 24 |
| Later profiling (`Tier3DelayOn=1`) | 4,191 | 24 |
| JDK 25's ahead-of-time cache, trained on this very workload | 3,830 | 24 |
| That, with `AOTCompileEagerly` | 3,620 | 24 |
| Leaderships paced by the [loop delay](health-signal.md), without a warm-up | 4,177 | 14 |
| That, and a synthetic workload for 6 s | 1,956 | 14 |
| For 15 s, with 8 and with 32 clients | 498; 520 | 14 |
| For 30 s, with 8 and with 32 clients | 496; 627 | 14 |
| For comparison: a pause instead of a restart | 487 | 14 |

I chose the synthetic workload, for at most 20 s. [The earlier objections](warm-up.md) were its cost at every start, and a wrong profile. It runs only if other nodes are busy,
which also excludes a new cluster and one that no other node serves. And it uses four real nodes with sockets and RocksDB, inside the process. It costs a temporary directory, twelve loopback ports, and about 35 s for each node of a rolling restart instead of 4.
On two CPUs it always reached its time limit. It loads no user data into the caches, which fill only as the leaderships return. A restart of the whole cluster gains nothing.

## The stop

With the warm-up, the worst seconds of a rolling restart on nine nodes were those of each stop.

| Change | Effect |
|---|---|
| The node announces its stop, and exits 300 ms after its last transfer. Before, the reads that it was confirming were lost, and waited for a timeout | In the simulator the slowest read fell from 105 ms to under 50. On real nodes a stop still costs a second or two with a p99 of 50 to 570 ms, so no gain is shown there |
| Transfers 50 ms apart | The worst second's p99 was 283, 168 and 50 ms, against 336, 141 and 119 in the alternating stops of the same run. No clear gain, so it was dropped |

**The remaining cost is unexplained.** The simulator's stop of one of nine nodes under the mix delays no request beyond 16 ms, so the protocol is not the cause. The cost falls with each further stop in a run,
which suggests that the other nodes recompile code when they first take a branch. The generator also moves all connections of the stopping node to a single other one.

## When to restart the next node

`/ready` is about clients, and says nothing of the node's replicas. `kindb check-restart` evaluates two ordinary status reports on the client, so it works while an upgrade still has the old cluster version.
It is conservative: any problem, absent member or pending move blocks it, whichever node would be next.

## Results with 256 partitions

These precede [the fixes for changing leaders](leader-changes.md). The steady p99 is higher than that of 0.3.0. That build had many other changes, and I did not find out which one caused it.

Nine nodes in three zones, each with two CPUs and 2 GB, share a quiet 32-core AMD EPYC machine. They hold 0.5 million rows in 256 partitions, and serve the mix at half of
their saturated rate. The builds alternated, three runs each, and no answer was wrong. A fault lasts 12 s, and a starved node has a tenth of its CPUs.
*Others* are the clients of the two zones without a fault, and the *pool* uses all nodes. *Normal* is the end of the last second with a p99 above 50 ms.

| Phase | 0.3.0, others: slowest, s | Normal after, s | 0.4.0, others: slowest, s | Normal after, s | 0.3.0, pool: slowest, s | Normal after, s | 0.4.0, pool: slowest, s | Normal after, s |
|---|---|---|---|---|---|---|---|---|
| A node is killed | 1.2; 1.1; 0.5 | 3; 3; 2 | 1.3; 0.7; 1.1 | 4; 2; 3 | 1.4; 1.2; 0.9 | 2; 3; 2 | 1.5; 0.8; 1.1 | 4; 2; 3 |
| It returns | 1.1; 1.0; 1.2 | 5; 6; 7 | 0.2; 0.1; 0.2 | 0; 0; 4 | 1.3; 1.5; 1.7 | 6; 6; 7 | 0.3; 0.4; 0.3 | 0; 0; 4 |
| A node is paused | 0.9; 1.1; 1.0 | 2; 3; 2 | 1.0; 0.9; 1.3 | 2; 2; 3 | 12; 12; 12 | 2; 3; 2 | 12; 12; 12 | 2; 2; 3 |
| It resumes | 0.2; 0.1; 0.1 | 0; 0; 0 | 0.1; 0.1; 0.2 | 0; 0; 1 | 0.3; 0.2; 0.3 | 1; 0; 0 | 0.2; 0.3; 0.4 | 0; 0; 1 |
| A node is starved | 10; 11; 10 | Never | **2.3; 2.8; 2.5** | 3; 3; 3 | 10; 11; 11 | Never | 4.4; 3.1; 3.9 | Never |
| It recovers | 4.0; 4.5; 4.2 | 7; 9; 8 | 0.1; 0.1; 0.2 | 0; 0; 0 | 4.0; 4.8; 4.4 | 7; 9; 8 | 0.2; 0.1; 0.2 | 0; 0; 0 |
| A zone is killed | 1.0; 0.7; 0.7 | 4; 3; 3 | 0.8; 0.5; 0.9 | 2; 2; 3 | 2.1; 1.0; 1.0 | 4; 10; 3 | 1.0; 0.7; 0.9 | 3; 2; 2 |
| It returns | 3.6; 1.7; 1.9 | 16; 9; 10 | 0.3; 0.1; 0.2 | **27**; 0; 0 | 5.1; 2.3; 3.5 | 17; 10; 10 | 0.6; 0.2; 0.3 | 32; 0; 5 |
| A zone is paused | 1.0; 1.0; 1.0 | 3; 2; 2 | 1.1; 0.9; 1.0 | 2; 2; 3 | 14; 13; 12 | 4; 3; 3 | 13; 12; 13 | 3; 2; 5 |
| It resumes | 0.5; 0.2; 0.2 | 1; 2; 3 | 0.2; 0.2; 0.2 | 1; 1; 0 | 0.4; 0.4; 0.3 | 1; 2; 3 | 0.3; 0.3; 0.5 | 1; 1; 1 |
| A zone is starved | 11; 10; 9.8 | Never | 1.9; 1.4; 1.9 | **Never**; 4; 9 | 11; 12; 10 | Never | 4.7; 4.6; 8.7 | Never |
| It recovers | 5.0; 5.4; 3.9 | 10; 11; 8 | 0.2; 0.1; 0.1 | **12**; 0; 0 | 4.8; 5.7; 4.4 | 10; 11; 8 | 0.2; 0.2; 0.2 | 12; 0; 0 |

The goals for the others are 1.5 s and 5 s for a node, and 3 s and 10 s for a zone. The bold figures miss them. The pool does not poll `/ready`, so it keeps using a paused or starved node.

| | 0.3.0 | 0.4.0 |
|---|---|---|
| Saturated rate, thousand requests/s | 55; 64; 61 | 50; 58; 65 |
| Steady p99 of the pool, ms | 10; 12; 8 | 13; 13; 17 |
| Its p99 during a rolling restart of one node of each zone, ms | 2,376; 3,047; 1,737 | 20; **26**; **53** |
| Its slowest request then, s | 4.9; 6.2; 3.9 | 0.8; 0.4; 0.6 |
| Duration of that phase, s | 24; 22; 22 | 115; 114; 114 |

The goal, at most twice the steady p99, was met in one run of three. In both releases no request of the rolling restart got 40003 or lost its connection without 57P01.
