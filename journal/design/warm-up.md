# The compiler's warm-up

## The problem

Three new processes on 12 CPUs served 40,000 requests/s only after 10 s, and had a p99 above one second for over 17 s. I had expected
class loading and the linking of lambdas to matter. They were 6% of the loops' samples in the first 3 s. The limit is the optimizing
compiler: it needs 12 to 14 s of CPU on each node, and [thread placement](thread-placement.md) had confined it to one CPU. Until it ends,
the loops run code that updates shared profile counters, at three to ten times the final cost.

## Options

Single runs on an idle machine: a restart of all nodes with 513,507 rows, then 40,000 requests/s from a new generator, whose own start is
included. The backlog has ended when a second's p99 is below 50 ms.

| Option | Served in seconds 1 to 5, thousands | Worst p99, s | Backlog ends after, s | Compiler's CPU under traffic, three nodes, s |
|---|---|--:|--:|--:|
| None | 4, 11, 16, 25, 28 | 3.8 | Over 18 | 36 |
| A: JDK 25's ahead-of-time cache, with the profiles of a training run | 5, 11, 14, 22, 30 | 3.2 | Over 18 | 38 |
| E: A, with the experimental `AOTCompileEagerly` | 8, 16, 22, 32, 36 | 2.3 | 13 | 34 |
| I: the compiler on all CPUs, at `SCHED_IDLE` | 5, 13, 17, 27, 30 | 3.2 | 15 | 38 |
| I, and later profiling (`Tier3DelayOn=1`) | 5, 16, 23, 29, 31 | 2.3 | 13 | 34 |
| E and I | 12, 30, 32, 35, 37 | 1.3 | 11 | 32 |
| I and L: half the inlining limits | 5, 15, 26, 34, 43 | 1.9 | 9 | 19 |
| E, I and L, with earlier counter notifications | 11, 30, 36, 44, 49 | 1.0 | 7 | 16 |

The cache holds profiles but no code, so alone it gains nothing. Its eager mode gains about 2 s on top of the rest. It was not adopted: it
needs a training cluster of 30 s after every build and for every JDK update, and rests on an experimental flag.

A second series used new clusters after a load of a million rows, and then alternated between them at saturation:

| Option | Served in seconds 1 to 5, thousands | Backlog ends after, s | Saturated, thousand requests/s |
|---|---|--:|---|
| Release 0.1.0 | 5, 18, 22, 21, 27 | Over 13 | 73; 77; 83 |
| None | 6, 14, 21, 26, 36 | Over 15 | 69; 72; 76 |
| L | 9, 23, 35, 40, 47 | 8 | 70; 76; 81 |
| L and I | 9, 25, 39, 48, 48 | 7 | 70; 78; 79 |
| L, without thread placement | 7, 23, 31, 58, 61 | 6 | 69; 71; 67 |

So less inlining costs nothing once the code is compiled. On a loaded machine, a quarter of the old limits saved another fifth of the
compiler's time, but the loops then used 25% more CPU; so did compiling without speculation. With the first tier alone, a node reaches
two thirds of its full rate within 4 s, and stays there.

## What was built

L, and the compiler may use the loops' CPUs while it is busy for two thirds of the time. `SCHED_IDLE` would protect the loops better, but a
compiler that starves under overload keeps the node slow, and so overloaded.

In one run of the second series' kind, on a later commit and another host, this served 5, 19, 27, 46 and 53 thousand requests in the first five seconds, and the backlog
ended after 8 s. That is no better than L alone, so **a gain from the additional CPUs is not shown**. The load before it ran at 114,000 rows/s, against 133,000 to 180,000 in that
series; I did not find out whether the host, the memory tier or the compiler's CPUs caused that.

A built-in workload against scratch state was not built. It would spend the same CPU on every start, including those of tests and of
large local clusters, and a faithful one needs three replicas, sockets and RocksDB, or it trains the wrong profile.
