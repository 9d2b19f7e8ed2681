# Runs beside PostgreSQL

`first-release-performance.md` has the method and the results for 30c1232. This file has their trials, and the earlier series.

## Trials of 30c1232

Each entry is the offered rate in thousand requests/s, then the worst p99 of any request type in ms. Every completed search passed
the model check. PostgreSQL had 128 connections.

| Layout | System | Trials in order |
|---|---|---|
| Scattered | KinDB 1 | 50.0: 118; 33.3: 41; 40.8: 39; 45.2: 24; 47.5: 29; 48.7: 122 |
| | PostgreSQL 1 | 50.0: 37; 75.0: 3,195; 61.2: 358; 55.3: 35; 58.2: 45; 59.7: 66 |
| | KinDB 2 | 50.0: 63; 33.3: 77; 22.2: 13; 27.2: 19; 30.1: 15; 31.7: 34; 32.5: 27 |
| | PostgreSQL 2 | 50.0: 60; 33.3: 12; 40.8: 14; 45.2: 16; 47.5: 15; 48.7: 20 |
| | KinDB 3 | 50.0: 55; 33.3: 35; 40.8: 49; 45.2: 51; 42.9: 32; 44.0: 51 |
| | PostgreSQL 3 | 50.0: 52; 33.3: 11; 40.8: 24; 45.2: 19; 47.5: 303; 46.3: 14 |
| Tenant | KinDB | 60.0: 46; 90.0: 2,572; 73.5: 110; 66.4: 202; 63.1: 569; 61.5: 65 |
| | PostgreSQL | 40.0: 74; 26.7: 9; 32.7: 30; 36.1: 23; 38.0: 48; 39.0: 1,327 |
| Scattered, beside the tenant runs | Baseline 1 | 14.0: 2,720; 9.3: 43; 11.4: 114; 10.3: 37; 10.9: 38; 11.1: 40 |
| | Baseline 2, ended by a timeout | 14.0: 1,786; 9.3: 64; 6.2: 38 |

## Limits of these runs

- A search never returns above a failed trial, so one stall caps a run of either system. The tenant searches started at different
  rates, and each ended next to its start. Their ratio of 1.6 is weak evidence.
- The baseline's mix was meant to alternate with the scattered runs, but I passed it two options that it does not have. Only its load ran.
  The repeat ran beside the tenant layout, on 12 other CPUs with `--memory 24G` and a ZGC generator on two. It sustained 11,201
  requests/s at 702 µs each, and loaded 133,000 rows/s.
- The virtual CPUs waited for the host for 0.3% to 0.5% of their running time in the scattered runs, and for 1.6% in the tenant runs.
- Overload, a killed node and 10,000,000 children were not repeated on this commit.

## Earlier series

Commit 5f3492f with `--memory 8G` and a G1 generator, in three alternating runs with 5,001,522 rows:

| Scattered layout, idle machine | Baseline | KinDB, three nodes | PostgreSQL, three copies |
|---|---|---|---|
| Sustained rate, deletes/s | 425; 600; 615 | 1,128; 1,529; 1,027 | 2,471; 2,333; 1,895 |
| Sustained rate, requests/s | 10,599; 15,010; 15,400 | 27,844; 37,940; 25,209 | 61,212; 58,147; 47,535 |
| Rows per delete | 2.6; 2.6; 2.8 | 2.7; 2.7; 2.8 | 2.7; 3.9; 2.8 |
| Server CPU at that rate, µs per request | 759; 580; 575 | 317; 247; 331 | 161; 168; 185 |
| Load, thousand rows/s | 123; 144; 150 | 249; 280; 258 | 278; 291; 299 |

| Tenant layout, loaded machine | KinDB, three nodes | PostgreSQL, three copies |
|---|---|---|
| Sustained rate, deletes/s | 695; 511; 811 | 1,126; 1,477; 1,182 |
| Sustained rate, requests/s | 17,197; 12,666; 20,050 | 28,431; 36,774; 29,226 |
| Rows per delete | 2.6; 2.7; 2.5 | 2.7; 2.7; 2.9 |
| Server CPU at that rate, µs per request | 453; 577; 431 | 301; 271; 279 |
| Load, thousand rows/s | 151; 138; 143 | 180; 177; 184 |

Commit 910f039 with `--memory 8G`, beside 513,507 other rows:

| Delete | Other traffic | System | Acknowledged, ms | Complete, s | Other tenants' p99, ms |
|---|---|---|---|---|---|
| Tree of 500,000 | None | KinDB | 119; 120; 114 | 1.69; 1.63; 1.89 | |
| | None | PostgreSQL | At completion | 6.42; 6.29; 6.02 | |
| | 10,000 requests/s | KinDB | 119; 121; 116 | 3.57; 3.55; 5.36 | 117; 111; 103 |
| 1,000,000 direct children | None | KinDB | 120; 109; 113 | 1.19; 1.10; 1.29 | |
| | None | PostgreSQL | At completion | 0.57; 0.55; 0.62 | |
| | 10,000 requests/s | KinDB | 106; 112; 109 | 1.26; 1.21; 1.44 | 20; 19; 27 |

## Release 0.2.0 against 0.1.0

Row locks, the memory budget, the background scheduler and thread placement were measured together, in three alternating runs with the command below and the same generator.
The host withheld 337 and 385 CPU-seconds in the first pair, and 2 to 11 in the others.

| | 0.1.0 | 0.2.0 |
|---|---|---|
| Saturated, thousand requests/s | 61; 81; 76 | 58; 70; 79 |
| CPU at saturation, µs | 143; 113; 122 | 153; 142; 122 |
| p99 at 45,000/s, ms | 72; 9.2; 14 | 15; 10; 12 |
| p99 at 60,000/s, ms | 688; 20; 28 | 1,020; 67; 33 |
| Load, thousand rows/s | 253; 365; 346 | 269; 323; 321 |

The median saturated rate is 7% lower, inside the old build's range, although thread placement alone had seemed to gain 5%. So the other changes probably cost something; they were not measured one by one.
The load is 7 to 11% slower in the quiet pairs, as in the comparison of thread placement.

The same runs of that early 0.2.0 build beside PostgreSQL, whose blocks were too short to establish a sustained rate:

```sh
scripts/compare-with-postgres --server-cpus 0-11 --generator-cpus 16-31 --workloads mix --rates 30000,45000,60000,120000 --blocks 1 --duration 15
```

| Offered requests/s (deletes/s) | Measure | KinDB | PostgreSQL |
|---|---|---|---|
| 30,000 (1,200) | p50, ms | 2.5; 1.2; 1.1 | 1.2; 0.4; 0.4 |
| | p99, ms | 13; 5.8; 6.2 | 18; 2.5; 2.6 |
| 45,000 (1,800) | p99, ms | 15; 10; 12 | 303; 3.6; 5.0 |
| | Share of the worst type above 50 ms | 0%; 0%; 1.6% | 13%; 0.8%; 1.6% |
| 60,000 (2,400) | p99, ms | 1,020; 67; 33 | 639; 41; 17 |
| | Share of the worst type above 50 ms | 72%; 3.5%; 2.3% | 100%; 3.7%; 0.6% |
| 120,000 | Served, thousand requests/s | 58; 70; 79 | 63; 62; 62 |
| | Server CPU, µs for each request | 153; 142; 122 | 156; 157; 157 |
| Load | Thousand rows/s | 269; 323; 321 | 198; 270; 295 |

## Fixed rates on 688ed678

Both tables under "One machine" in `docs/performance.md` are of 688ed678, and 0.1.0 is e42e66c. Later changes were not measured. In the comparison of the releases, the host withheld more CPU time
from 0.1.0 in two of three pairs, so the 15% between the median saturated rates is no evidence of a gain.

The rates beside PostgreSQL were fixed beforehand. The plan was four blocks in each run, for 300 s at each rate; the machine time allowed two. I shortened it before seeing any result.
The runs had the initial seeds 100, 200 and 300, so that no block repeats another's requests. The host withheld 5 to 6 of about 7,400 CPU-seconds in each run. Every block, in order:

| Offered requests/s | Measure | KinDB | PostgreSQL |
|---|---|---|---|
| 40,000 | p99, ms | 4, 6; 5, 5; 5, 5 | 3, 3; 3, 3; 3, 4 |
| | Workspace deletes above 50 ms, of about 200 | 0, 2; 1, 0; 0, 0 | 0, 0; 0, 0; 0, 0 |
| 60,000 | p99, ms | 13, 8; 17, 7; 7, 12 | 13, 15; 326, 76; 35, 276 |
| | Workspace deletes above 50 ms, of about 300 | 0, 1; 4, 1; 0, 0 | 1, 0; 103, 13; 1, 104 |
| 80,000 | p99, ms | 2,392, 103; 692, 107; 136, 987 | 5,833, 5,734; 5,833, 5,145; 5,341, 7,766 |
| | Served, thousand requests/s | 82, 80; 80, 80; 80, 77 | 65, 65; 65, 67; 67, 60 |

The verdict depends on the length. After the first run, both systems passed at 60,000, and KinDB failed at 40,000 on two slow workspace deletes (bound 1.46%). After the second, both failed at 60,000,
KinDB with a bound of 1.02%. Workspace deletes are 0.02% of the requests and decide KinDB's result, so its pass at 60,000 is narrow and needs the full 300 s to confirm.
