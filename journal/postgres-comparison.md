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

Row locks, the memory budget, the background scheduler and thread placement were measured together, in three alternating runs with the command of `docs/performance.md` and the same generator.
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
