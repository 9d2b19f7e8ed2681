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

## With 4,096 partitions

On 48 machines, under the mix, an undo of 500,000 rows had not finished after 240 s. The goal is 60 s. Such a delete also records about 250,000 references, which it had cleared before it removed their rows.
A batch of 2,048 rows reached about 3,000 partitions, and read its progress twice, its keys, and its parents, in rounds that yielded to the mix. All of that was serial.

`RepairBenchmark undo` has 48 simulated nodes with round trips of 5 to 15 ms, here with a quarter of the rows. The simulator charges the gateway for frames, but not for its computation.

| Variant | Undo, s | Frames, with the mix's | p99 of the gateway's reads, ms | Dry run, s |
|---|--:|--:|--:|--:|
| Before | 62.6 | 2,622,000 | 41 | 42.5 |
| All changes | 6.4 | 458,000 | 29 | 8.2 |
| With batches of 2,048 changes, and rounds of 32 partitions | 16.4 | 820,000 | 15 | 16.1 |
| Reading keys and parents in every batch | 9.9 | 607,000 | 27 | 8.2 |
| One batch at a time | 8.0 | 516,000 | 16 | 10.6 |
| Without larger rounds of reads for more nodes | 7.4 | 481,000 | 27 | 16.7 |
| Refilling a commit's window after each response, not when half is answered | 7.3 | 597,000 | 60 | 8.1 |

Three real nodes with 4,096 partitions shared four CPUs with the generator, at 1,000 requests/s. Old and new code ran alternately. The new one also had other changes, with which its deletes recorded 100,000 more references.

| 500,000 rows | Before | After |
|---|---|---|
| Seconds | 57; 51; 50 | 24; 25; 29 |
| CPU-s, with the mix's | 148; 130; 128 | 69; 73; 81 |
| The mix's p99, ms. It is 12 to 23 without an undo | 81; 65; 69 | 134; 165; 442 |

So three nodes pay for the large batches with their tail. Up to 512 partitions the batches are as before.

On 48 machines with 44 million rows it took 36 s under the mix, in one run, and the mix's p99 rose from 155 to 185 ms.
What stands in the way of more: one event loop spends about 10 µs on each change, with no peak in its profile. Running batches on other nodes was not built. It would have to send the skipped keys and the undecided changes along.

### Finding the delete

`kindb.deletes` asked 32 partitions at a time. It now asks eleven for each node, and a list of a few thousand deletes takes 0.2 s in the simulator instead of 3.4.
That still sends every delete through one loop, and an hour at 2,000 deletes/s has seven million. So partitions apply a lower bound on `row_count` themselves. In `DeleteListTest` they then send fewer than ten summaries in place of 9,500.
A bound below eight times the partition count, and other conditions, still read everything.
