# Long joins and sums in a large cluster

## A join through 11,429 projects

On 48 machines, the count of one tenant's 80,000 tasks took 11 s, and over 40 s under the mix. `RepairBenchmark count` reproduced it with a quarter of the rows, on 48 simulated nodes:

| Variant | Seconds | Frames, with the mix's |
|---|--:|--:|
| Before | 55.0 | 1,407,000 |
| All changes | 1.6 | 100,000 |
| Without shared turns. Each lookup of seven rows takes a whole turn of [the long reads](long-read-isolation.md) | 54.9 | 1,403,000 |
| Without growing the join's window from 64 to 256 ranges | 2.5 | 136,000 |
| Without the global snapshot after 4,096 reads | 1.9 | 118,000 |
| Without larger rounds for more nodes, which only the undo's reads need | 1.6 | 97,000 |

With shared turns alone it took 9 s in three attempts. Its validation failed twice, presumably because the timestamp had outlived the partitions' history. A global snapshot needs no validation.

With all rows it takes 4.9 s in the simulator. On 48 machines it took 3.4 to 3.9 s, and 7.0 to 7.3 s under the mix, in three runs each.
What stands in the way: each entry must be confirmed at its row (I1), and those 91,000 reads leave one gateway in about 100,000 calls, since the responses that cause them arrive one by one. Its other clients' p50 triples meanwhile in the simulator.

The window grows by the size of the candidates, not of the join's output, which a selective condition would keep small. Smaller first pages for a larger window were rejected: further pages are read one left row at a time.

## Sums of 110 million rows

They took 71 s. Locally the gateway's loop spent 0.35 µs on each row, to merge, decode and add it, so no number of nodes could help.

Partitions already send equal rows once. They now also move the summands of otherwise equal rows into the first, so the others become equal. The result is still a list of rows, and so the aggregation, its groups and its filters are unchanged.
A protocol of partial aggregates would also serve `min` and `max`, but needs a second form of every accumulator.

| `count(*)` and two sums of 3.4 million rows on three local nodes: the fifth query of three alternating runs | Before | After |
|---|---|---|
| Seconds | 2.4; 2.1; 2.1 | 0.8; 0.8; 0.7 |
| CPU-s of the gateway's loop, of which 0.3 to 0.5 are for its own partitions | 2.0; 1.8; 1.8 | 0.6; 0.8; 0.6 |

What stands in the way: the gateway still adds a 0 for each row, and a round reads 128 partitions. Other aggregates and numeric columns still send every row.
