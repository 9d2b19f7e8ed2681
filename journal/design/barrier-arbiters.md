# Barriers that commits do not wait for

**Problem.** After a power loss of 48 machines, 474 global barriers delayed commits for up to 3.2 s each, and the cluster served a third of its load. On six local nodes, lists beside one distant node cut unrelated writers from 872 updates a second to 54.
A barrier lasted for the round trip to the slowest node, and only the readers limited their share of time. [The protocol](../../docs/internals/snapshots.md#arbiters) has the argument for what was built.

## Options

| Option | Verdict |
|---|---|
| A partition refuses or expires barriers beyond its share | Not built. A global reader needs 4,096 budgets at once, so small readers starve it |
| The opening request waits at the partition until it has budget | Not built. The reader's other barriers stay open meanwhile, and use up their budgets |
| Count only the time for which a commit waits | Not built. A client that writes to 48 partitions in turn always waits, while each sees a 48th of that |
| **Partitions report a debt, and readers wait for a common instant** | Chosen for the share. Alone it leaves each slow barrier as long as before: see the third column below |
| **Commits exchange clocks with an arbiter** | Chosen for slow global barriers. The instant moves from the end of the slowest round to one node's clock |
| One exchange instead of two | I found no safe way. Without the first, a later commit can fall below the timestamp. Without the second, a reader sees a write that the snapshot lacks, and its client can then write |
| An arbiter for partial barriers | Unsafe. A commit's vote in a partition outside the barrier raises its timestamp, unknown to the arbiter |
| An arbiter for fast barriers too | Not built. By estimate, 48 nodes would send one node 40,000 queries a second to shorten waits of 10 ms |
| Partial barriers on keys instead of partitions | Not built. It would spare unrelated writers entirely, but a snapshot would have to track coverage by key. It is the next thing to try |

## Each rule's gain

`BarrierShareTest`: six simulated nodes with skewed clocks, 30 readers, and one writer of another table. Each cell has the writer's rate relative to that without readers, its slowest write in ms, and the readers' median in ms. One seed.
The two middle columns are mutations of the first version.

| Readers; delay | 0.4.0 | Debts only | Arbiters only | Final |
|---|---|---|---|---|
| Global; one partition up to 90 ms | 0.78; 95; 625 | 0.70; 91; 327 | 0.89; 8; 255 | 0.88; 7; 241 |
| Up to 700 ms | 0.52; 1,539; 7,864 | 0.50; 2,164; 3,342 | 0.82; 7; 2,094 | 0.84; 7; 2,116 |
| Up to 2 s | 0.65; 2,058; 16,485 | 0.22; 1,989; 6,770 | 0.80; 7; 7,008 | 0.78; 8; 6,254 |
| Global; every link 4 ms | 0.63; 38; 69 | 0.84; 35; 93 | 0.63; 38; 69 | 0.81; 37; 91 |
| Every link 60 ms | 0.77; 781; 3,748 | 0.83; 669; 3,556 | 0.92; 549; 3,640 | 0.89; 504; 1,952 |
| Lists; one partition up to 90 ms | 0.54; 155; 74 | 0.77; 94; 87 | 0.55; 161; 78 | 0.77; 111; 85 |
| Up to 250 ms | 0.45; 539; 1,901 | 0.79; 375; 3,008 | 0.25; 682; 1,415 | 0.81; 346; 2,226 |
| Up to 700 ms | 0.71; 1,631; 7,015 | 0.49; 930; 5,255 | 0.25; 1,326; 3,498 | 0.89; 7; 4,277 |

On six real nodes with 100 lists a second offered, the writers kept 679 of 865 updates a second beside a round trip of 60 ms, and 713 of 849 at 20 ms. At 60 ms only 54 lists a second were served. One run each.

## What readers and the mix pay

| Simulated, in ms | 0.4.0 | Final |
|---|---|---|
| `SnapshotMixBenchmark tunnelled 5`: the mix's p99 alone; beside 10% of blocks | 12.0; 13.5 | 12.0; 13.7 |
| Those blocks: p50; p99 | 80; 128 | 87; 140 |
| `BusyParentBenchmark`, 20 a second. Lists: p50; p99. Writes: p50 | 217; 838. 24 | 200; 688. 24 |
| 50 a second | 498; 847. 91 | 582; 1,091. 45 |
| 100 a second | 631; 1,018. 154 | 734; 1,257. 54 |
| With `-Dblocks=15`, pauses and transfers, at 50 a second. Blocks: p50; p99 | 683; 2,578 | 362; 1,421 |
| Its unrelated writes: p50; p99 | 20; 404 | 12; 192 |

A statement that has read 200 partitions, or whose partitions are very slow, now needs all partitions at its third attempt instead of its ninth.

## The first version failed on 48 machines

With 44 million rows, commits no longer stalled. But beside `bench history`, about 20 lists a second took up to 36 s without any fault, and the history failed with eight unconfirmed cascades. Nearly all logged global barriers had expired.
Six simulated nodes had shown none of this. The causes below come from those logs and the code; the logs did not yet name the partitions, so I do not know the share of each.

| Mistake | Correction |
|---|---|
| A transfer expired a barrier whose arbiter an entry awaited. I had estimated 1.5% of the transfers, from a round trip of 3 ms. With exchanges of 15 ms it is 10%, and degraded nodes transfer dozens of leaderships at once | The successor exchanges clocks before it serves |
| One expiry raised the watermark, which failed each older barrier whose opening was late or whose close was repeated | Partitions remember 32 expired ids |
| A successor without a handover refused the barriers that had begun before it | A handover follows any barrier of the last 30 s |
| Each of 144 loops learned from a blocking barrier of its own that rounds were slow. It also left the coordinator after any late batch of that node | Above 12 nodes all loops share, until a notice is unanswered |
| One budget served all barriers. So each global attempt waited up to 4 s for the busiest parent of the cluster | Each scope has its own |
| A list waited again for each attempt, and a fifth was too little for a busy parent: at 50 a second its lists had a p50 of 849 ms and a p99 of 2,426 | A narrow barrier may take half, and a statement waits once |

Limiting the period to 2 s for all scopes was tried, and lowered the writer's ratio beside the slowest lists from 0.68 to 0.53.

A short run of the corrected version on 48 machines had 4 million rows, and no fault. None of the nine logged barriers with an arbiter expired, and the slowest list after the warm-up took 2.9 s. The history of 40 s passed, and confirmed its slowest cascade after 5.3 s.
