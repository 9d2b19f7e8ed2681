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

[Performance](../../docs/performance.md#failures-and-restarts) has the three runs beside 0.3.0. Their steady p99 is higher than that of 0.3.0. That build had many other changes, and I did not find out which one caused it.
