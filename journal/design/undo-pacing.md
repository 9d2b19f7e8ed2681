# The pace and cost of an undo

## Problem

An undo ran four batches of 512 rows at once, as fast as it could. On two CPUs that left the mix a p99 of 1.1 s, and 500,000 scattered rows took 38 to 86 s.

A profile of an idle undo (49 CPU-s on three nodes, 256 partitions) had no peak: 19% in the followers' handling of entries, 13% in compactions, 11% in the JIT compiler, 9% in the leaders and 4% in the gateway's checks.
The index entries of 512 rows reach nearly all 256 partitions, so each batch paid two log entries on 768 replicas for about four writes each. The guess that `BatchAttempt`'s reads were the cost was wrong.

## Batches

One cluster of three nodes shared three CPUs of a busy machine with the generator, at 1,000 requests/s. Each row is one undo of 150,000 scattered rows, in this order. The CPU time includes the mix's.

| Batches at once | Rows | Pause | Seconds | CPU-s | Mix p50, ms | p99 | Slowest |
|--:|--:|---|--:|--:|--:|--:|--:|
| No undo | | | | | 2.6 | 18 | 40 |
| 4 | 512 | | 15.2 | 27.1 | 7.9 | 46 | 100 |
| 1 | 512 | | 18.4 | 29.2 | 6.1 | 34 | 66 |
| 1 | 2,048 | | 15.7 | 26.0 | 4.8 | 33 | 77 |
| 1 | 8,192 | | 12.2 | 18.0 | 4.2 | 47 | 131 |
| 1 | 128 | | 29.3 | 49.2 | 5.4 | 28 | 84 |
| **1** | **2,048** | **Half the batch's time** | 16.2 | 21.8 | 3.7 | 27 | 97 |
| 4 | 512 | | 17.2 | 29.9 | 9.4 | 49 | 109 |

The chosen row takes as long as the old one, with a quarter less CPU time, and a third of its added latency. Batches of 8,192 are cheaper still, but each is a longer turn of the gateway's loop, and that sets the tail.

The pause applies only while the gateway's loop runs short statements, and is at most 50 ms, so it adds at most 12 s to 500,000 rows.
`isServingClients` cannot be the test, because the undo's own reads set it. A window of `BackgroundDispatcher` was not tried: it controls many small requests, and one batch exceeds its limit.

## Reading the pages

Found by reading the code: each pass read its partitions one after another. With 4,096 partitions and four passes that is 16,000 serial round trips, or 33 s at 2 ms, before any write.
`PageReader` now asks up to 32 at once, and fewer if a response of the last round was large, so that wide rows do not multiply its memory.

| `UndoRoundCountTest`: 3,001 rows in 512 partitions | Serial round trips |
|---|--:|
| One partition at a time | 900 |
| Up to 32 | 75 |
