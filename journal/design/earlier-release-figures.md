# Figures of releases 0.1.0 to 0.4.0

These stood in the manual of 0.3.0. Each is from release 0.2.0 unless it names another. All machines are AMD EPYC virtual machines on shared hosts.

## Release 0.3.0 beside 0.2.0

The two releases alternated on one machine with 32 virtual CPUs, for three runs each, with three nodes of `--memory 8G --loops 6`, 64 partitions and 924,000 rows. A run is
`bench mix --rate 20000 --warmup 20 --duration 20`, then `bench giant --descendants 500000 --rate 0`. The build of 0.3.0 is commit 4a918e8f. No answer was wrong. The host was busiest during the first run of each.

| Median (range) | 0.3.0 | 0.2.0 |
|---|--:|--:|
| p50 of all requests, ms | 1.03 (0.95 to 1.08) | 1.02 (0.91 to 1.06) |
| p99 of all requests, ms | 4.0 (3.3 to 4.1) | 3.9 (2.9 to 7.7) |
| p50 of a workspace delete, ms | 7.8 (7.2 to 8.3) | 6.4 (5.6 to 6.5) |
| Cascade of 500,000 rows, ms | 1,173 (1,034 to 1,270) | 1,078 (1,003 to 1,196) |
| CPU of a run, with the load and the generator, s | 801 (768 to 813) | 799 (754 to 823) |

## One machine

Three KinDB nodes with default settings and three-copy PostgreSQL 15 alternate on the same 12 virtual CPUs, with 5 million rows in the scattered layout and 2.7 to 3.0 rows
for each delete. The table pools all blocks of three runs, each with a new cluster and another initial `seed` in the script. No answer was wrong.

```sh
scripts/compare-with-postgres --server-cpus 0-11 --generator-cpus 16-31 --workloads mix --rates 40000,60000,80000 --blocks 2 --duration 25
```

| Offered requests/s (deletes/s) | System | Served | p50 of the six blocks, ms | p99, ms | Worst type above 50 ms; 95% bound | Slowest cascade, ms | Server CPU for each request, µs | Passes |
|---|---|--:|--:|--:|--:|--:|--:|---|
| 40,000 (1,600) | KinDB | 40,024 | 1.0 to 1.2 | 4.3 to 5.5 | 0.25%; 0.63% | 63 | 215 | Yes |
| | PostgreSQL | 40,007 | 0.4 | 3.1 to 4.1 | 0%; 0.23% | 35 | 206 | Yes |
| 60,000 (2,400) | KinDB | 60,003 | 1.4 to 1.9 | 6.8 to 17 | 0.32%; 0.66% | 79 | 159 | Yes |
| | PostgreSQL | 60,153 | 0.5 to 13 | 13 to 326 | 13%; 25% | 350 | 162 | No |
| 80,000 (3,200) | KinDB | 79,981 | 3.4 to 1,040 | 103 to 2,392 | 50%; 74% | 2,408 | 120 | No |
| | PostgreSQL | 64,744 | 3,113 to 4,555 | 5,145 to 7,766 | 100%; 100% | 7,832 | 151 | No |

KinDB loaded 232,000, 340,000 and 317,000 rows/s, and PostgreSQL 214,000, 281,000 and 253,000.

**Both goals are missed.**

- **Twice PostgreSQL's sustained rate:** the highest rates that pass are 2,400 and 1,600 deletes/s, a ratio of 1.5. The rates are far apart, and PostgreSQL's p99 at 60,000 requests/s was below 50 ms
  in three of its six blocks, so the true ratio may be nearer to 1. Each rate ran for 150 s, half of what a [sustained rate](../../docs/benchmarks.md#the-mix) requires.
- **Three times its saturated rate:** KinDB serves about 1.2 times as many requests. At 40,000 requests/s, its median latency is over twice PostgreSQL's.

Releases 0.2.0 and 0.1.0 alternated on another machine, with one generator, `cascade_wait` at 60 s and `--systems kindb --rates 45000,200000 --blocks 1 --duration 15`. Each cell has three runs.

| | 0.2.0 | 0.1.0 |
|---|---|---|
| At 45,000 requests/s: p50, ms | 2.0; 1.6; 1.4 | 3.7; 5.8; 1.8 |
| p99, ms | 20; 12; 11 | 185; 64; 18 |
| Server CPU for each request, µs | 214; 202; 201 | 190; 187; 197 |
| Saturated: thousand requests/s | 78; 75; 74 | 65; 59; 74 |
| Server CPU for each request, µs | 119; 130; 128 | 141; 146; 125 |
| Load, thousand rows/s | 291; 295; 301 | 242; 288; 295 |
| CPU time that the host withheld, s | 86; 35; 31 | 119; 161; 33 |

Only the third pair had like conditions, and there both releases saturate at the same rate. So 0.2.0 is no slower, but these runs show no gain in throughput. At the fixed rate, it uses 2 to 13% more CPU.

## Single statements

Three KinDB nodes with default settings and three-copy PostgreSQL 15 alternate on the same 12 virtual CPUs, with 96 pgbench clients on 16 others. The small table has 1,000 rows,
and the large one a million. Each cell is a single run of one second, after a warm-up of KinDB, so the figures are rough. The runs use new connections, which understates PostgreSQL on the large table.

```sh
scripts/compare-statements load --kindb HOST:PORT,HOST:PORT,HOST:PORT --postgres HOST:PORT --rows 1000000
scripts/compare-statements run --kindb HOST:PORT,HOST:PORT,HOST:PORT --postgres HOST:PORT --rows 1000000 --clients 96
scripts/compare-statements report
```

| Scripts a second, KinDB / PostgreSQL | small, simple | small, prepared | large, simple | large, prepared | Ratio |
|---|--:|--:|--:|--:|--:|
| SELECT of a constant | 390,925 / 273,209 | 506,465 / 291,731 | 480,127 / 299,995 | 523,959 / 294,361 | 1.4 to 1.8 |
| SELECT by key | 206,449 / 133,226 | 216,234 / 262,549 | 186,584 / 105,479 | 191,766 / 219,676 | 0.82 to 1.8 |
| SELECT by 5 keys | 136,878 / 101,115 | 122,451 / 215,800 | 139,187 / 85,424 | 126,152 / 166,745 | 0.57 to 1.6 |
| SELECT by UNIQUE key | 204,974 / 149,232 | 198,951 / 272,407 | 191,453 / 126,477 | 187,425 / 261,548 | 0.72 to 1.5 |
| Newest 20 children | 66,077 / 94,591 | 62,820 / 187,408 | 61,397 / 69,588 | 57,748 / 110,954 | 0.34 to 0.88 |
| Next 5 children after a key | 95,326 / 91,471 | 95,808 / 240,940 | 86,287 / 72,918 | 88,860 / 173,341 | 0.4 to 1.2 |
| Count of children | 60,535 / 109,112 | 59,240 / 218,009 | 52,223 / 104,519 | 46,374 / 201,572 | 0.23 to 0.55 |
| EXISTS of a child | 103,989 / 115,025 | 111,075 / 246,044 | 98,292 / 100,552 | 94,865 / 203,802 | 0.45 to 0.98 |
| Join to the parent | 65,517 / 64,260 | 64,028 / 188,536 | 56,023 / 50,487 | 57,054 / 179,509 | 0.32 to 1.1 |
| Range of 20 keys | 24,294 / 90,447 | 52,972 / 214,830 | 62,586 / 84,427 | 47,997 / 83,636 | 0.25 to 0.74 |
| Last 20 rows by key | 5,198 / 103,628 | 6,476 / 203,252 | 10,219 / 110,389 | 10,563 / 206,056 | 0.032 to 0.093 |
| Count of all rows (one client) | 815 / 4,486 | 796 / 4,227 | 4.98 / 17.3 | 8.97 / 17.1 | 0.18 to 0.53 |
| Filter without an index (one client) | 809 / 3,787 | 761 / 5,524 | 3.71 / 28.1 | 14.5 / 27.8 | 0.13 to 0.52 |
| GROUP BY over all rows (one client) | 1,051 / 3,188 | 1,035 / 3,198 | 4.06 / 14 | 4.07 / 14.4 | 0.28 to 0.33 |
| INSERT | 38,912 / 21,129 | 37,889 / 22,898 | 37,962 / 25,026 | 39,327 / 25,909 | 1.5 to 1.8 |
| INSERT of 5 rows | 20,077 / 12,519 | 15,640 / 14,237 | 21,578 / 17,234 | 18,100 / 18,094 | 1 to 1.6 |
| INSERT with a serial key | 27,714 / 20,225 | 26,558 / 16,900 | 25,998 / 17,765 | 25,458 / 20,856 | 1.2 to 1.6 |
| INSERT under one hot parent | 30,525 / 13,684 | 27,754 / 14,052 | 28,752 / 13,209 | 28,870 / 14,046 | 2 to 2.2 |
| INSERT ON CONFLICT DO UPDATE | 27,108 / 23,681 | 30,135 / 26,491 | 34,066 / 18,733 | 33,374 / 20,004 | 1.1 to 1.8 |
| UPDATE by key | 49,686 / 17,842 | 53,352 / 22,300 | 53,388 / 18,559 | 54,746 / 17,530 | 2.4 to 3.1 |
| UPDATE of one hot row | 41,058 / 629 | 44,152 / 604 | 46,593 / 637 | 43,648 / 674 | 65 to 73 |
| UPDATE of a reference | 19,510 / 16,040 | 20,388 / 13,840 | 23,392 / 15,361 | 22,144 / 17,867 | 1.2 to 1.5 |
| UPDATE of a parent's children | 1,743 / 2,500 | 1,907 / 2,358 | 6,278 / 4,297 | 5,719 / 6,608 | 0.7 to 1.5 |
| Transaction with FOR UPDATE and 2 writes | 10,147 / 9,607 | 9,721 / 9,702 | 10,173 / 9,710 | 10,998 / 11,516 | 0.96 to 1.1 |
| INSERT, then DELETE by key | 13,985 / 10,630 | 14,240 / 9,948 | 14,012 / 10,694 | 14,056 / 12,485 | 1.1 to 1.4 |
| 2 INSERTs, then a cascade to 10 rows | 4,674 / 3,830 | 4,587 / 4,450 | 4,743 / 4,443 | 4,531 / 5,887 | 0.77 to 1.2 |
| 2 INSERTs, then a restrict probe of 10 rows | 4,653 / 5,161 | 4,484 / 5,410 | 4,320 / 4,966 | 4,636 / 4,834 | 0.83 to 0.96 |
| ADD COLUMN, then DROP COLUMN (one client) | 19.8 / 329 | 21.1 / 260 | 21.2 / 328 | 21.9 / 291 | 0.06 to 0.081 |

Single-row writes are faster than PostgreSQL's, and prepared reads of rows are slower. Keys are hashed, so a scan or the last rows by key ask all 256 partitions. Each child of a list or a count
is confirmed at its row, in another partition. A schema change is rolled out to every partition.

## Warm-up

In one run, three new nodes on those CPUs loaded a million rows, and were then offered 40,000 requests/s of the mix. They served that rate from the fourth second on. The backlog
raised p99 to 1.6 s, and had ended after 8 s. The goal, full speed within 5 s, is missed.

## Row locks

`scripts/measure-operations contention` runs [16 clients without retries](../../docs/benchmarks.md) on three nodes, during schema changes and 30 moves a minute to a fourth node.
`postgres-contention` runs them on three-copy PostgreSQL. The table gives requests a second, KinDB's first, in one run each with `--duration 8`.
Other work kept the load average of the 32-vCPU machine between 35 and 57, so the figures are rough. Neither system had a failure or a violation; KinDB moved 50 replicas in 101 s.

| Workload | 1 row | 20 rows | 1,000 rows |
|---|--:|--:|--:|
| `SEAT_LIMIT` | 64 / 478 | 893 / 4,647 | 2,346 / 10,866 |
| `TASK_COUNTER` | 229 / 775 | 1,353 / 6,716 | 1,877 / 8,742 |
| `DELETE_IF_EMPTY` | 624 / 1,483 | 3,809 / 6,831 | 5,882 / 12,803 |
| `JOB_QUEUE` | 103 / 1,395 | 1,074 / 9,800 | 994 / 8,647 |

The queue's `ORDER BY id LIMIT 1` reads every partition, of which this cluster has 256. Without moves and schema changes, at a load average of 26, it ran 221, 1,788 and 1,655 jobs a second.
In the simulator, a block that updates a hot row and inserts a child holds the row for 4.7 round trips between nodes (`LockRoundCountTest`).

## 48 machines

48 two-core nodes with default settings hold 4 million rows in 4,096 partitions, in the scattered layout. Each of 24 two-core generators runs
`kindb bench mix --share $I/24 --rate 30000,50000 --duration 60 --connections 384 --unmodified --skip-scan --timeline FILE`. The table covers 50 s at
50,000 requests/s, which is 2,000 deletes/s. Each cell is the range of three runs, which alternated between the releases. No answer was wrong.

| | Target | 0.2.0 | 0.1.0 |
|---|--:|--:|--:|
| Packets that the nodes send for each request, with responses to clients and TCP acknowledgements | 4 | 3.7 to 3.9 | 9.0 to 9.3 |
| All requests: p50, ms | 15 | 28 to 32 | 72 to 77 |
| Read by key: p50; p99, ms | p99 50 | 19 to 22; 58 to 66 | 55 to 59; 180 to 214 |
| List | p99 50 | 41 to 48; 142 to 163 | 129 to 144; 553 to 573 |
| Insert | p99 50 | 31 to 36; 84 to 101 | 68 to 74; 217 to 256 |
| Update | p99 50 | 25 to 28; 67 to 77 | 53 to 56; 158 to 187 |
| Leaf delete | p99 50 | 25 to 28; 68 to 79 | 53 to 57; 162 to 194 |
| Task delete | p99 150 | 54 to 63; 124 to 150 | 113 to 122; 279 to 321 |
| User delete | p99 150 | 61 to 72; 156 to 196 | 130 to 142; 350 to 454 |
| Project delete | p99 150 | 90 to 110; 203 to 251 | 193 to 210; 441 to 531 |
| Workspace delete | p99 150 | 127 to 147; 540 to 640 | 265 to 300; 785 to 1,097 |

**The packet target is met. The latency targets are missed**, except that task deletes just reach theirs. The network is tunnelled through the machines' own cores, and their speeds differ by up to a factor of two.
A node's process uses half a core, and the machine 1.25 of its two, without the host's share. Without a database, 200-byte calls between all machines take 2.2 ms (p99 5 ms) at 100 a second from each,
and 2.1 ms (p99 10 ms) at 3,000. With the client's, a read needs 2.5 round trips, so its floor is 5.4 ms, and it takes 3.6 to 4 times that. The rest is relays, the waits for frames
and the waits for a CPU; [the journal](../design/overlay.md) shows why four packets and 15 ms exclude each other here.
These runs allowed a frame to wait 8q for its peer, where the release allows [6q](../../docs/internals/replication.md#pacing). In the simulator that adds about 0.1 packets a request, which would put the release at the target's limit.

Giant deletes miss their goals too: 1 s idle, and 5 s under that load. On the idle cluster, a tree of 500,000 rows took 2.0 to 2.9 s in five runs, after 4.5 s for the first, and 1,000,000 direct
children 2.3 to 3.8 s in six. A tree costs each node's loop 1.4 s of CPU. Under the load, two trees took 8.4 and 8.7 s, and two sets of children 9.0 and 5.0 s.
In the worst 10 s of those deletes, the p99 of all other requests rose from 110 to 220 ms.
[The journal](../design/background-window.md) has simulated runs: on 1,000 nodes, either takes under 2.5 s.

## Large cascades

Three nodes with default settings share 12 vCPUs and hold 5 million rows. Other tenants send 30,000 requests/s, half the sustained rate, while three trees of 500,000 rows are deleted in turn.

```sh
scripts/compare-with-postgres --server-cpus 0-11 --generator-cpus 16-31 --systems kindb --workloads tree --rate 30000 --rates 30000 --duration 15 --kindb-connections 512
```

| Tree | Complete, s | Other tenants' p99, ms | p99 of their slowest type, ms |
|---|--:|--:|--:|
| The first of a process | 5.6 | 70 | 140 |
| The second | 4.3 | 44 | 101 |
| The third | 3.1 | 36 | 120 |

The goal of 5 s is met after the first tree, and that of 50 ms for every type is missed. The slowest types are deletes with fewer than 100 samples, so their p99 is their maximum.
With `kindb bench giant --rate 0`, a tree took 1.4 to 1.8 s and 1,000,000 direct children 1.1 to 1.4 s, in three runs each.
With the benchmark's `cascade_wait` of 100 ms, every giant delete was acknowledged within 125 ms. In single runs of three 1 GB nodes on four CPUs of a loaded machine, a burst of 36 deletes of 200,000 rows each had no cascade
older than 23 s, while small ones took at most 0.4 s. A chain of 50,000 rows took 36 s there, and 54 s with 4,096 partitions.
The [depth that fits in 60 s](../../docs/guarantees.md#3-an-acknowledged-cascade-completes-and-removes-only-descendants) depends on the network.

`kindb bench giant --shape direct --rate 0` on three nodes with two loops each, in single runs on a heavily loaded machine. Every delete was acknowledged within 140 ms.

| Memory of a node | 1,000,000 children, s | 10,000,000, s | Largest resident size, GB |
|---|--:|--:|--:|
| 12 GB | 1.8 | 17 | 5.3 |
| 2 GB, which is less than the larger delete's data | 1.6 | 54 | 1.7 |

The next table is from release 0.3.0. It gives the peak live heap of a node during one delete, with the time until its cascade was complete. These are single runs of three 1 GB nodes with one loop each and 64 partitions, on eight shared CPUs
of a heavily loaded machine. `jcmd PID GC.class_histogram` sampled the nodes in turn, every few seconds. The heap limit is 410 MiB, and an idle node had 16 to 21 MiB.

| Tree | 500,000 rows | 5,000,000 rows |
|---|--:|--:|
| Direct children | 25 MiB, 7 s | 29 MiB, 57 s |
| Threads of 100 rows | 84 MiB, 37 s | 103 MiB, 328 s |
| Threads of 10 rows that all reference the root too | 37 MiB, 16 s | 39 MiB, 219 s |

On these nodes, the threads of 5,000,000 rows miss the promised 60 s.

## Data beyond memory

One node with one event loop, two vCPUs and 1 GB holds 25.7 million rows in 4.1 to 4.7 GB of files, which are dropped from the page cache ten times a second:
`scripts/measure-cold-reads --dir DIR --server-cpus 0-1 --rates 1000,2000 --duration 10`. Each of 48 nodes serves about 1,000 requests/s at 2,000 deletes/s. In the second of the three runs, the host withheld CPU time heavily.

| Requests/s | 1,000 | 2,000 |
|---|---|---|
| p99 of the slowest type, ms | 26; 134; 28 | 53; 259; 22 |
| Longest wait of `SELECT 1` on another connection, which bounds the loop's longest turn, ms | 8; 72; 23 | 11; 47; 14 |
| Read from the disk in 9 s by the event loop, MB | 0; 0.3; 0 | 0; 0; 0 |
| The same by worker threads | 172; 163; 156 | 318; 289; 286 |

A read by key has a p50 of 0.8 to 1.0 ms and a p99 of 8 to 10 ms in the quiet runs.

## A degraded node

Five two-core servers on a tunnelled network hold 0.5 million rows in 256 partitions. The mix runs at 3,000 requests/s through three healthy nodes, with a schema
change every 20 s, and each fault lasts 40 s. The figures are the p99 of all requests in one run, up to 19% too high. Cascades and schema changes continued throughout.

| Fault | Before it, ms | Its first 5 s, ms | From then on, ms |
|---|--:|--:|--:|
| The link between two nodes is cut | 50 | 100 | 50 |
| One disk is limited to 20 IOPS | 42 | 71 | 50 |
| One node loses 20% of the packets that it sends | 35 | 2,263 | 35 |

## Measured only on release 0.1.0

| Subject | Command | Runs |
|---|---|---|
| Backfills, moves, restarts and failover. Failover took at most 0.9 s | `scripts/measure-operations` | [Journal](../design/first-release-operations.md) |
| The tenant layout, overload, and cascades of up to 10 million rows | `kindb bench mix`, `kindb bench giant` | [Journal](../design/first-release-performance.md) |
| 200 million rows, and 300 and 1,000 nodes | `scripts/start-nodes`, `kindb bench giant-series` | [Journal](../design/first-release-scale.md) |

A row took about 500 bytes of disk, with three replicas and the indexes. By extrapolation, 3 billion rows need 1.5 TB before room for compaction, or 32 GB on each of 48 nodes.

## Results of the checks

| Check | Size | Result |
|---|---|---|
| `kindb simulate`, at commits a584c111, d2556a0f and 5d64ab0f | 8,000, 12,000 and 4,000 seeds, 13,155 of them with the row model | All passed |
| `MigrationInterleavingTest`, at commit 46017ca1 | 20,000 new seeds for each of its two generators | All passed |
| `kindb bench interleavings`, at commit fc5cccb5 | 20,000 cases | [Five unexplained differences](../design/interleaving-test.md#release-030) |
| `scripts/test-mutations`, at commit fc5cccb5 | 50 removed safeguards | The simulator caught each |
| `kindb bench history`, twice at once, on 28 to 30 two-core servers | 300 s, 783,000 requests, 126 schema changes | Not passed: 6 of 15,968 cascades were not confirmed within 60 s. No answer was wrong |
| `kindb bench history` on 5 to 6 three-core servers | 300 s, 367,000 requests, 129 schema changes | No violation. The slowest cascade took 29 s |

The histories in this table are from release 0.2.0. Each server and client had its own virtual machine. The faults were power loss of one server and of all, kills, pauses,
two-way and one-way partitions, packet loss, an emptied disk and clock steps, during moves. `kindb bench mix` ran beside the histories, so that the larger cluster used
[confirming followers and relays](overlay.md). It found no wrong answer in 1.9 million requests, and `kindb check` was clean.

The six cascades belong to families of thousands of scattered rows. A read of such a family needs every partition and starts again after a schema change, and
none succeeded for up to 96 s, or 192 s in an earlier run. The first that did found no orphan.

[Earlier sweeps](../design/statement-generator.md#what-the-large-sweep-found) found faults that appeared once in about 70,000 seeds, so others that are as rare may remain.

On release 0.2.0, under `kindb bench stress --clients 200`, three 512 MB nodes that shared 4 CPUs with the clients sometimes took longer than 60 s for a SET NULL cascade.
In [36 such runs](../design/memory-budget.md#exits-under-stress) no node exited, but three deletes reached `cascade_wait`. One run failed its final check, probably because it read rows that those cascades had not reached.
SET NULL steps [no longer wait behind clients' reads](../bugs/set-null-waited-behind-reads.md), but those runs have not been repeated.

## Release 0.4.0 on 48 machines

48 four-core nodes in three zones, with default settings, hold 200 million rows in 4,096 partitions, in the scattered layout. Sixteen four-core generators with 480 connections each send 50,000 requests/s,
which is 2,000 deletes/s. Thirty replicas move each minute, and the schema changes each minute. This is one run of [these commands](../../docs/benchmarks.md#several-machines), on a build that has the speed changes of commit 676a5c2e.
For cascades of 12,000 steps or more, that build alternated between three [allowed delays](../../docs/internals/scheduling.md#windows). The trees below that ran under the mix had the released one.
No answer was wrong; the final rows were not compared.

**The machines were overcommitted.** The network is tunnelled through their own cores, and a bare round trip took 5.8 ms on average, with a p99 of 43 ms. The hosts withheld 0.5 of a server's four cores on average,
one or more from eight servers, and 2.3 from one generator. Six to twelve nodes at a time led nothing.

| Ten minutes, in ms; up to 19% too high | p50 | p99 | Goal for p99 | Slowest | Round trips, with the client's | As many bare ones: p50; p99 |
|---|--:|--:|--:|--:|--:|---|
| All requests; the goal for p50 is 15 | 25 | 200 | | 7,611 | | |
| Read by key | 18 | 141 | 50 | 3,805 | 2 | 8; 60 |
| List | 35 | 238 | 50 | 7,611 | 3 | 13; 76 |
| Insert | 35 | 200 | 50 | 3,805 | 3 | 13; 76 |
| Update, leaf delete | 25 | 168 | 50 | 3,805 | 3 | 13; 76 |
| Task delete; user delete | 59; 71 | 238; 283 | 150 | 3,805 | 5 | 23; 103 |
| Move of a task | 71 | 336 | 150 | 3,805 | 5 | 23; 103 |
| Project delete | 100 | 476 | 150 | 3,200 | 5 | 23; 103 |
| Workspace delete | 119 | 673 | 150 | 6,400 | 6 | |

**The latency goals are missed.** The last column is the roofline, from sums of the measured bare round trips. It is already above the goal of 50 ms, and most requests take two to three times as long as it.
A pacing node waits for fuller frames and sends most messages through a relay, a request to several nodes waits for the slowest, and a write also waits for syncs.
On better hosts, which withheld 0.2 cores, commit 8b7d6016 had the same p50 and a p99 of 119 ms.

Up to 3,189 of 8.3 million lists took over a second, against a goal of none. Two thirds of them came in three seconds in which one node stalled. A schema change took 2.6 to 4.9 s.

![Latency over the run](../../docs/images/48-machines.png)

| Event afterwards, under the same load | All clients: p50; p99; slowest |
|---|---|
| Two trees of 500,000 rows are deleted, in **5.8 and 8.0 s**. The goal is 3 s | 35 to 42 ms; 238 to 283 ms; 3.2 s |
| A node is killed, and stays down for 18 s | 42 ms; 476 ms in the first 3 s, and 238 ms afterwards; 3.8 s |
| It restarts: the next 45 s | 35 ms; 400 ms; 15 s |
| **A zone of 16 nodes is killed, and stays down for 36 s** | **2.3 s; 15 s; 43 s**, until it restarts. The goals are a normal p99 within 10 s, and no request above 3 s |
| **It restarts** | The p99 is normal after **45 s**; the slowest request takes 22 s |
| The traffic ends, and three more trees are deleted | They take **8.4, 6.0 and 5.4 s**, against a goal of 1 s. The cluster was still busy after the zone's return |

Without the zone, every write needs both remaining replicas, and eleven of the 32 remaining machines were starved. Statements then took 140 ms on average, which used up the generators' connections.
That build also gave leaderships to a starved node once half of its peers were degraded. The fix has run only in the simulator.

### The saturated rate

The same machines hold 6 million rows. The generators have 11,520 connections, and each figure is one trial of 11 or 12 s. No answer was wrong.

| Cluster | Thousand requests/s | Deletes/s, of 2.7 to 2.8 rows | Busy; withheld cores of a server |
|---|---|---|---|
| 48 nodes, beside an idle cluster of 0.3.0 | 150 | 5,982 | 2.5; 0.7 |
| 24 nodes | 120; 149 | 4,809; 5,950 | 2.8; 0.5 |
| Those, grown to 48 | 137; 147 | 5,479; 5,873 | 2.4; 0.8 |

**The goals of 10,000 deletes/s, and of 1.8 times the rate of 24 nodes, are missed.** A request costs 48 nodes nearly twice the CPU time that it costs 24, and 13 of the 48 led nothing when the growth ended.
With every connection busy, a request took about 78 ms in both clusters. Whether more connections would raise the rate of 48 was not tried. The ratio to release 0.3.0, whose goal is two, is not established.

The growth moved 6,144 replicas in under 40 s, at 10,000 moves a minute and 25,000 requests/s, with a p99 of 336 to 476 ms. Afterwards four of the generators compared their 1.7 million rows, and all were right.

## Release 0.4.0 on one machine

| Three alternating runs | 0.4.0 at commit 40dca25c | 0.3.0 | PostgreSQL |
|---|---|---|---|
| Saturated: thousand requests/s | 77; 72; 74 | 71; 72; 70 | 65; 55; 61 |
| Deletes/s | 3,056; 2,877; 2,961 | 2,859; 2,900; 2,782 | 2,575; 2,207; 2,414 |
| Server CPU for each request, µs | 145; 155; 149 | 135; 131; 138 | 152; 179; 162 |
| At 40,000 requests/s: p50, ms | 1.4; 1.7; 1.6 | 1.6; 1.5; 1.4 | 0.4; 0.4; 0.4 |
| p99, ms | 5.0; 5.8; 15 | 6.8; 7.2; 6.8 | 3.3; 4.2; 4.1 |
