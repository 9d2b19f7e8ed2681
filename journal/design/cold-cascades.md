# Cascades on cold data, and with many index entries

## The 67 seconds were two cascades in a row

Three concurrent deletes of 500,000 rows had taken 39, 41 and 67 s, which [the last journal](snapshot-files.md) recorded as a broken I11. The script printed only each delete's total.
Three nodes admit two such deletes at once, so the third waits for one of the others, and I11's 60 s start at its commit. The script now prints both parts.

`scripts/measure-operations cold` on the quiet machine, one run each:

| Build | First two, s | Third: wait + cascade, s | The mix's p99 and slowest request, ms |
|---|---|---|---|
| Before | 42; 43 | 42 + 22 | 188; 3,604 |
| Bulk loads, and one throttle for each node | 24; 24 | 25 + 36 | 1,860; 6,062 |

So no cascade exceeded 60 s in either. The second run's third cascade and its p99 were worse. They coincided with 30 s in which the joining node could not install snapshots,
because [its compactions were behind](join-rate.md). That the one caused the other is my inference.

## Where the time goes

Two deletes on three nodes of 1 GB and one loop, with 1.4 GB each and no page cache, on four CPUs of a busy machine. Shares of all samples, with the JVMs just started:

| Part | % |
|---|--:|
| Loads on workers: scans of child ranges; gets | 14; 10 |
| Reads of RocksDB on the loop: probes; loaded results that were read again | 4; 3 |
| Waking and parking workers | About 6 |
| Compaction | 24 |
| The compiler | 9 |

I had expected the rows' gets to dominate. A task or user has two child ranges, and each scan created an iterator over every file of level 0, which was about 40% of its cost.
The batch size also collapsed to one load, because it follows elapsed time, and a worker that waits for a CPU looks like a slow disk.

| Change | Why |
|---|---|
| An evaluation with 32 misses has its own queue, and a worker takes 32 consecutive loads | Sorted keys share blocks, and a worker wakes a 32nd as often. A client's read no longer waits behind these |
| The scans of a batch share an iterator | Its creation is paid once |
| A round retains 512 bytes for each load | 256 rows of 130 bytes exceeded the old 32 kB, and the rest was read again on the loop |
| Four times as many write stamps | A collision makes the loop read again too |

They were measured only together: two deletes from a copy of one data set, alternating, on the busy machine.

| Loops of a node | Before: s; CPU, s | After: s; CPU, s |
|---|---|---|
| One | 51; 168 | 44; 139 |
| Three, at a load average of 130 to 200 | 109; 290 and 119; 352 | 119; 301 and 108; 269 |

The second row also has the later changes to compaction, and shows no gain beyond its noise. So the gain rests on one pair of runs here and one on the quiet machine.

## Not built

| Idea | Why not |
|---|---|
| MultiGet | Gets are 10% of the profile, so that is the most it could save. It also reads the blocks of 32 keys at once, and their size is unknown until then: a batch of 10 MB rows would hold gigabytes outside the memory budget. Not timed |
| Loading the child ranges with the row | It saves no read. The discarded evaluation is under 2% of the profile, and the round of loads overlaps with those of other batches |
| Prefetch | The runs were bound by CPU: 16 of 20 CPUs were busy on the quiet machine, and about one waited for the disk |
| SET NULL after the deletes | [It lost with warm data](cascade-throughput.md). It would save up to 360,000 of 860,000 gets, so it may win here |

## Seven million GIN entries

`scripts/measure-operations search` deletes a workspace whose 375,000 comments have 20 words each. All their entries are in one partition. Three nodes with one loop and 2 GB shared four CPUs of a busy machine.

The delete wrote 13.6 GB for stores of under 1 GB. Its rows went faster than their entries, so the queue of stale entries stayed at its limit of a sixteenth of the memory budget.
That queue is replicated state: each checkpoint, every few seconds, serialized it on every replica and wrote it to RocksDB. A full queue also makes other clients' deletes wait.

A wide level now pauses at 4.5 MiB, which is three rounds. The large limit is for an outage of the entries' partition, so it applies again when no round has ended for 2 s.

| From a copy of one data set | Delete, s | CPU, s | Written, GB | A search for two prefixes afterwards, s |
|---|---|---|---|---|
| Before; the second run also lacks the bulk loads | 66; 105 | 204; 245 | 13.6; 13.0 | 5.8; 3.8 |
| With the pause, and [smaller compactions](join-rate.md) | 59; 72; 75 | 183; 181; 173 | 8.7; 8.7; 8.5 | 0.2; 0.2; 0.5 |

The first run of each row was at a lower load of the machine than the others. The goal of 60 s is not met on these CPUs.

What remains is RocksDB's work for 7 million deletion markers on each replica: about 13% in memtable inserts, and 32% in flushes and compactions. Computing the terms again is under 5%.
Removing the scope as a key range would save most of that, and is not built. It needs a proof from the catalog that no row of the scope survives, which the usual schema does not give:
`comments.workspace_id` has no foreign key of its own. Every step would also have to know that its entries are already gone.

## On four CPUs of their own

The figures above come from CPUs that other processes shared. These runs had four CPUs to themselves, but shared the disk and the memory bus. Three nodes of 1 GB and one loop ran two deletes of 500,000 rows, with no page cache.

| Case | Both deletes, s | Servers' CPU, s |
|---|---|--:|
| 3.8 million rows, after a restart | 32.5; 31.2 | 124 |
| With two clients that poll `kindb.cascades` | 31.3; 31.2 | 117 |
| While a fourth node joins | 45.7; 46.0 | 180 |
| With that join and the mix at 500 requests/s | 46.3; 46.4 | 179 |
| `scripts/measure-operations cold --loops 1 --rows 4000000 --rate 500 --giants 2`: the same just after the load | 101; 100, then 89; 90, then 72; 78 | |
| That, with a window whose target delay exceeds a second from an age of 18 s | 78; 82 | |
| `scripts/measure-operations search`: one delete with GIN entries | 49.6, then 50.1 | 177, 178 |

The first run of 101 s shared its CPUs with a compiler for a while, and the last three reused and enlarged one data set.

**The scenario with the join still misses 60 s, and I did not find out why it takes twice as long as the row above it.** I suspected the polls, and then the window; neither is it. In 30 s of such a run the nodes used 3.4 of the four CPUs:
20% for the compiler, 13% for compactions, 9% for the snapshots, and only 14% for all loads and the evaluation of steps. Nodes also reported slow reads in turn, which moves their leaderships and cancels their loads.
The next suspects are that, and the rule that a peer is stalled after 500 ms, which a cold batch can exceed. Where the CPUs are the limit, a prefetch saves nothing, so I did not build one.

## Joins and cascades on four saturated CPUs

These runs of `scripts/measure-operations cold` stood in the manual until the [direct reads](direct-table-reads.md).

The final code of [the joins](join-rate.md) was timed only on four CPUs of a busy machine. There a join of 840 MB, under 500 requests/s, copied 15.5 and 16.0 MB/s, against 10.5 and 11.5 without the changes.
Two concurrent cascades were bound by those CPUs, and took 44 s in one run and 108 to 119 s while the machine was busier.

A tenth of the data was also measured only on those four CPUs, which were saturated. Each row is one run of the final code, and no answer was wrong.

| `--rows 2340000` | Join, MB/s | p99: steady; in the join, ms | Cascades, s |
|---|--:|--:|--:|
| Three loops, 1,000 requests/s | 19 | 33; 3,899 | |
| One loop, 500 requests/s | 12 | 42; 287 | |
| The same with three giant deletes | 6 | 26; 45,089 | 68; 74; 28 |
| Those beside two simulations on these CPUs | 4 | 55; 67,633 | 112; 130; 39 |

In the last two rows the mix fell to about 300 requests/s, so its latency is mostly the generator's queue. No earlier build was timed in this way.
