# What the fixes since 0.4.0 cost

Three nodes shared 12 CPUs of a quiet machine, and the clients had 8 others. Release 0.4.0 (870eec85) and the new code alternated, three times each.

## Statements without functions

`scripts/compare-statements run --protocols prepared --sizes large`, with 200,000 rows and 48 clients. Each case ran for 4 s, after a pass of 5 s. The figures are thousand scripts a second.

| Script | 0.4.0 | c6f06ae4 | Ratio of the medians |
|---|---|---|--:|
| SELECT by key | 101.9; 105.7; 110.9 | 101.3; 105.8; 107.2 | 1.00 |
| Newest 20 children | 35.7; 41.1; 42.0 | 35.9; 39.1; 42.8 | 0.95 |
| Join to the parent | 54.9; 66.1; 64.6 | 43.1; 59.9; 62.0 | 0.93 |
| INSERT | 24.0; 23.5; 24.0 | 21.6; 23.9; 23.6 | 0.98 |
| INSERT of 5 rows | 14.2; 15.7; 15.2 | 9.3; 14.6; 16.2 | 0.96 |
| INSERT ON CONFLICT DO UPDATE | 19.8; 21.9; 22.2 | 13.4; 20.3; 21.4 | 0.93 |
| UPDATE by key | 37.6; 40.5; 41.0 | 33.3; 36.9; 39.8 | 0.91 |
| UPDATE of a reference | 17.1; 17.1; 18.1 | 17.1; 17.3; 18.1 | 1.01 |
| UPDATE of a parent's children | 5.9; 6.7; 6.4 | 5.9; 5.5; 6.0 | 0.92 |
| Transaction with FOR UPDATE and 2 writes | 8.5; 8.3; 8.9 | 8.6; 8.2; 7.9 | 0.95 |
| INSERT, then DELETE by key | 12.9; 12.7; 12.8 | 12.6; 12.2; 12.3 | 0.96 |
| 2 INSERTs, then a cascade to 10 rows | 3.0; 3.2; 3.1 | 3.2; 3.1; 3.1 | 0.99 |

**Ten of twelve medians are lower, by up to 9%.** The third runs, which are the steadiest, differ by 2% on average. The 10 to 26% that a busy machine had suggested did not show.

I profiled four of the slower cases on one node, with about 9,000 samples for each build. No class gained more than 0.7% of the samples: `ByteWriter`, then `PrepareEvaluator`, `Slices`, `DelayedAcknowledgementHandler`, `CommitLocks` and `SnapshotBarriers`.
So the cost is spread over the slicing, the memory accounts and the row events, and I found nothing to remove.

I then suspected that the first pass had been too short to compile the code, and repeated the twelve cases with two passes before the measured one, of 3 s. This host withheld CPU time, less in each pair, which moved the results more than the builds did:

| Four alternating pairs | 0.4.0 | 441189ee |
|---|---|---|
| Geometric mean of the twelve rates, thousands | 11.1; 14.1; 16.0; 20.3 | 13.2; 13.4; 16.9; 19.6 |
| Seconds for which the CPUs waited for the host's, in a run of 108 s | 80; 33; 26; 7 | 38; 47; 28; 0.4 |

The medians are equal. But in the last pair, the only quiet one, the new build is again 4% slower, and its join is 14% slower. So a cost of a few percent is likely.

## The mix, and the slow first run

In [three earlier series](hop-latency.md#one-machine) the new build's first run was a fifth slower, and I suspected the workers' placement. In all of them 0.4.0 had run first. So I exchanged the order, with the command in [Performance](../../docs/performance.md#one-machine):

| | 772065d7, first | 0.4.0, second |
|---|---|---|
| Saturated, thousand requests/s | 67.6; 79.9; 80.9 | 71.4; 76.1; 78.1 |
| p50 at 40,000, ms | 1.8; 1.5; 1.4 | 1.5; 1.3; 1.5 |
| p99 at 40,000, ms | 7.8; 5.7; 6.8 | 9.2; 4.4; 9.3 |

The first run of both builds is the slowest, which points to the fresh machine. But the new build again loses more, 16% against 9%, so that is not the whole explanation. After it the new build is 4 to 5% faster.

## The release's code

A fifth series had 0.4.0 first, then PostgreSQL, then af77b578. [Performance](../../docs/performance.md#one-machine) has its figures. The medians of the saturated rate were 79,900 and 79,200 requests/s, and PostgreSQL's 57,800.
So all fixes together cost the mix nothing that three runs can show. The new build's first run was again its slowest, and 0.4.0's was its fastest, so the fresh machine does not explain that.
