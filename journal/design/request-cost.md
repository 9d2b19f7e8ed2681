# What a request of the mix costs, and what does not lower it

## Method

Three nodes with three loops each share 12 virtual CPUs of an otherwise idle machine, with 256 partitions, 256 connections and an overloaded generator.
Variants are switched inside the running processes, in random order, for 0.3 to 0.5 s each and 10 to 20 rounds. A gain is the median of the rounds' ratios, with its standard error.
Answers were checked, but not the final tables.

## The closed loop absorbs every shorter wait

1,024 connections had served 36% more than 256, so I expected that requests wait for something, and that removing the wait would give much of that. It does not.
A request took 0.5 to 0.6 turns and 0.9 to 1.0 frames, and the loops were 92 to 98% busy. Whatever shortens a wait gives more turns and frames with less in each, at the same rate.

| Variant | Rate, against its reference | Turns; frames for each request |
|---|--:|---|
| Reference, on a quiet host: 78,400 requests/s at 143 µs | | 0.51; 0.87 |
| P: loops poll for 500 µs before they block, and the worker starts the next sync at once, without spacing | +3% ± 2 | 0.55; 0.88 |
| P, and single writes to clients are offloaded too | -1% ± 4 | 0.68; 1.03 |
| P, and idle loops send the writes of busy ones | +2% ± 3; +4% ± 2 without waking the I/O thread for them | 0.57; 0.93 |
| The same for frames to peers too | -4% ± 1 | 0.72; 1.12 |
| The same, with short time slices for the I/O thread and workers, and a low priority for RocksDB | -4% ± 2 | 0.73; 1.13 |
| One connection for each pair of nodes, against P with shared writes | -5% ± 2 | 0.96; 0.50 |
| Reference, on a host that withheld 8% of the CPU time: 63,400 at 171 µs | | 0.59; 1.01 |
| Polling for 50 µs; for 500 µs | +2% ± 3; 0% ± 4 | 0.62; 1.03 |
| P | +12% ± 6 | 0.56; 0.97 |
| P, without the I/O thread | -10% ± 5 | 0.59; 0.93 |
| Polling, no spacing, and hand-offs as soon as a frame is read | +6% ± 4 | 0.64; 1.01 |

Half the frames bought nothing, since hand-offs and turns replaced them. P shortens a write from 3.8 to 3.2 ms at saturation, for 2.7 times the syncs.

## Separate loops for gateways and partitions

If the loops' code overflowed the 1 MB cache, a loop that runs only partitions would run them faster. So all clients connected to one of three nodes with one loop each.
For equal work, that node had 431 samples in Raft, 794 in the memory tier and 296 in the lock tables. The two without clients had 503 and 430, 909 and 957, and 272 and 307. So the division was not built.

A dependent load takes 5 ns within 512 kB, 18 ns within 2 MB, and 170 ns from 4 MB on. The shared cache hardly helps on these hosts, so data that rests for a few milliseconds comes from memory.

## JVM options

Each was a cluster of its own, with one loop a node, on a busy machine. Such clusters differ by about 4%.

| Option | Rate |
|---|--:|
| No compact object headers | -4% ± 5 |
| The parallel collector | +5% ± 7; -11% ± 4 |
| `Promise`'s combinators always inlined | -3% ± 5 |
| No concurrent refinement, and regions of 8 MB | -2% ± 6 |
