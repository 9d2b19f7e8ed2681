# Performance in release 0.1.0

These runs describe release 0.1.0. [Performance](../../docs/performance.md) has the current figures.

KinDB beside three-copy PostgreSQL 15 on the same cores:

| Measure | Goal | Measured | Result |
|---|---|---|---|
| Sustained rate, scattered layout | Twice PostgreSQL's best run | 0.56 to 0.82 times | Missed |
| Sustained rate, tenant layout | The same | 1.6 times, in a single run | Missed |
| Load rate, scattered layout | The same | 1.3 to 1.6 times | Missed |
| Delete of a tree of 500,000 rows | Half PostgreSQL's best time | 0.22 to 0.26 times | Met |
| Acknowledgement of a giant delete, at a `cascade_wait` of 100 ms | 150 ms | 106 to 122 ms | Met |
| Other tenants' p99 meanwhile | 50 ms | 27 to 48 ms | Met over all requests, missed for the slowest type |

Other pages cover [single statements](first-release-statements.md), [schema changes, moves and failover](first-release-operations.md),
and [200 million rows and up to 1,000 nodes](first-release-scale.md). [Benchmarks](../../docs/benchmarks.md) defines the terms.

## The mix and the load

Each cell has three alternating runs with 5,001,522 rows. The servers had 12 virtual CPUs of an otherwise idle AMD EPYC virtual
machine, and the generator 12 others. KinDB is commit 30c1232, and the baseline is the tag `baseline`. The runs followed this
command, but with 3 s of warm-up before each trial instead of 5, and with a saved or generated model instead of the first scan.

```sh
scripts/compare-with-postgres --server-cpus 0-11 --generator-cpus 12-23 --workloads mix --duration 10 --rate 50000 \
  --kindb-connections 1024 --kindb-options '--loops 4 --memory 24G'
```

| Scattered layout | Baseline | KinDB, three nodes | PostgreSQL, three copies |
|---|---|---|---|
| Sustained rate, deletes/s | 425; 600; 615 | 1,904; 1,279; 1,715 | 2,335; 1,957; 1,862 |
| Sustained rate, requests/s | 10,599; 15,010; 15,400 | 47,622; 32,412; 42,973 | 58,336; 48,689; 46,327 |
| Rows per delete | 2.6; 2.6; 2.8 | 2.8; 2.8; 2.8 | 2.8; 2.7; 2.7 |
| Server CPU at that rate, µs per request | 759; 580; 575 | 202; 278; 222 | 170; 187; 188 |
| Server CPU at 50,000 requests/s, µs per request | | 211; 208; 208 | 196; 197; 198 |
| Load, thousand rows/s | 171; 177; 186 | 406; 380; 337 | 233; 227; 251 |

Only the baseline's load alternated with these runs. Its mix figures are from an earlier series on the same kind of machine, with
`--memory 8G` and a generator that paused longer, so the gain of about three times is approximate.

Tail latency limits KinDB's sustained rate, not throughput: every run served 50,000 requests/s, with a worst p99 of 55 to 118 ms.
A trial of 10 s has about 100 workspace deletes, so the slowest one or two can decide it, and the results spread widely.
The journal has [every trial](postgres-comparison.md) and [the known causes](tail-latency.md).

The tenant layout has **one run** of each system, with the generator on six CPUs while another benchmark loaded the remaining 14.
Its figures do not compare with those above. The generator used 5.5 of its CPUs for KinDB, and may have limited it.

| Tenant layout, loaded machine | KinDB, three nodes | PostgreSQL, three copies |
|---|---|---|
| Sustained rate, deletes/s | 2,415 | 1,538 |
| Sustained rate, requests/s | 59,966 | 38,020 |
| Rows per delete | 2.8 | 2.7 |
| Server CPU at that rate, µs per request | 169 | 231 |
| Load, thousand rows/s | 239 | 213 |

## Giant deletes

These deletes followed the mix in the three scattered runs above, on the same servers and data. PostgreSQL removes direct children
in about 0.6 times KinDB's time.

```sh
bin/kindb bench giant --hosts "$HOSTS" --shape tree --descendants 500000 --rate 10000 --connections 1024 --warmup 3
bin/kindb bench giant --hosts "$HOSTS" --shape direct --descendants 1000000 --rate 0
```

| Delete | Other traffic | System | Acknowledged, ms | Complete, s | Other tenants' p99, ms | p99 of their slowest type, ms |
|---|---|---|---|---|---|---|
| Tree of 500,000 | None | KinDB | 115; 114; 122 | 1.44; 1.29; 1.54 | | |
| | None | PostgreSQL | At completion | 7.10; 5.97; 6.71 | | |
| | 10,000 requests/s | KinDB | 108; 110; 107 | 2.49; 3.15; 3.43 | 32; 29; 38 | 66; 50; 59 |
| 1,000,000 direct children | None | KinDB | 112; 118; 113 | 0.94; 0.95; 1.03 | | |
| | None | PostgreSQL | At completion | 0.60; 0.55; 0.62 | | |
| | 10,000 requests/s | KinDB | 110; 107; 106 | 1.45; 1.41; 1.71 | 31; 27; 48 | 59; 61; 90 |

In the tenant layout, the tree is removed as key ranges. On commit bb357ef and three virtual CPUs, that
[took](colocated-cascades.md#measurements) 23 to 34 ms, against PostgreSQL's 7.8 to 10.2 s.

The largest and deepest cascades below are the sizes up to which the 60 s promise has been measured. They are single runs of commits
before 30c1232, on three local nodes without other traffic. Time grew linearly on large nodes, but faster on small nodes of a loaded
machine. For larger clusters, see [Scale](first-release-scale.md).

| Delete | Machine | `--memory` | Complete, s | Peak resident memory of a node, MiB |
|---|---|---|---|---|
| 1,000,000; 3,000,000; 10,000,000 direct children | Idle | 24G | 1.01; 2.78; 9.39 | Not measured |
| The same | Loaded | 2G | 3.2; 9.2; 51.1 | 1,733, over all three |
| 1,000,000 direct children | Loaded | 512M | 2.7 | 439, with the next delete |
| A self-referencing chain of 10,000 rows, one replication round each | Loaded | 512M | 17.9 | |

## Overload and a killed node

One run each, on commit 60f9498: three nodes with `--loops 4 --memory 8G` on 12 virtual CPUs, 1,861,503 rows in the scattered layout,
and the generator on other CPUs. With 1,024 connections this cluster saturated at 77,100 requests/s. The rates below assume that it
sustains 51,000; that was not searched in this run. Both runs passed the model check, which limits every cascade to 60 s.

| | Twice the load | A node killed at 70% |
|---|---|---|
| `kindb bench mix` options | `--rate 102000 --connections 9000 --warmup 0 --duration 20` | `--rate 35700 --connections 1024 --duration 20` |
| Served, requests/s | 84,900 | 35,700 |
| Errors, all retried | 54,884 with 40001 | 341 unknown outcomes |
| Latency: p50, p99, p99.9, maximum | 5.7, 6.0, 6.3, 6.6 s, nearly all in the generator's queue | 1.4, 120, 162, 420 ms |
| Slowest cascade, from its scheduled time | 6.5 s | 0.5 s |

Most of the excess waited for one of the generator's connections, and so never reached a node to be
[refused](../../docs/operations.md#overload). In a [later single run](tail-latency.md#overload) at an offered 140,000 requests/s,
the cluster served only 68,000, and the slowest cascade ended 18.5 s after its scheduled time.
