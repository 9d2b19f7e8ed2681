# Why the sustained rate is below the saturated one

Three nodes on 12 vCPUs saturated at about 80,000 requests/s and sustained 25,000 to 38,000. The goal was 90% of saturation.
**It is missed: about 60%.** Two searches on e77ecd6, with 1,861,503 rows, found 58,414 with the defaults (three loops) and 61,471 with
`--loops 4 --memory 24G`. With half as many rows, such clusters saturated at about 90,000 and 110,000.

Unless stated otherwise, figures are single runs with 923,686 rows and 1,024 connections, on an otherwise idle virtual machine whose host
had other tenants. Temporary code logged long turns with their stacks, slow syncs, slow cascades, and latency in bins of 25 ms.

## What decides a trial

A workspace delete in the scattered layout takes four replication rounds in series, and a call between each two. Its median is five to six
times that of all requests at every load, so it reaches 50 ms while the p99 of all requests is near 20 ms. `StepPacer`, my suspect, was
not the cause: most slow cascades had under 100 rows, which it does not pace. In the tenant layout, where a small cascade is one log entry,
the delete's p99 was 25 ms at 75,000 requests/s, against 58 to 70 ms.

At that rate a turn took 0.75 ms, weighted by time, and a record waited about 1.8 ms for a sync of 0.3 to 0.5 ms. Of the 14 slowest
workspace deletes of two runs, 6 overlapped a memtable flush, although flushes ran for 9% of the time. Most others met a pause, a step that
was retried after 20 ms, or a step that waited for a lock. Each adds little, so the p99 is nearly flat: the second search failed at
63,119, 66,401, 73,485 and 90,000 requests/s with 63, 65, 55 and 62 ms.

## Changes

| Change | Evidence |
|---|---|
| The heap starts at its limit and never shrinks; survivors are promoted at their second pause (measured together) | G1 had shrunk a heap of 1,640 MB to 264 MB. Pauses of the three nodes in 7 s fell from 8 to 21 to about 4. They still take 13 to 20 ms |
| The comparison's generator uses ZGC, for both systems | With 1,024 threads it had paused for 10 to 17 ms every two seconds. This corrects the measurement and is no gain of the product |
| `cluster start` gives a node up to 16 GB instead of 8 | With 24 GB instead of 8, flushes ran for 0.7 s of 20 instead of 1.7 and 2.0, and the delete's p97 was 43 ms instead of 50 and 58 |
| Three loops for four processors by default, instead of two | Two were not measured again. Four saturate 10% higher, but wait in the run queue for 20% of their running time, against 6% |
| A stale step behind a SET NULL of the same row is done, instead of retried after 20 ms | 30 to 40 steps were retried in 24 s. I found this cause by reading, and did not count again |

## Giant deletes

During a tree of 500,000 rows, single turns used 30 to 100 ms of CPU. A third of their samples were memtable inserts. The read-ahead of a
long range took a snapshot, which submitted the pending batches of *all* groups, and 64 KiB of deletions are thousands of records.
A snapshot now submits its own group, and a batch holds at most 512 records. Together with less inlining, the longest turn fell from 59 to
14 ms, and other tenants' p99 at 10,000 requests/s from 62 to 27 ms (three loops, ZGC).

The turn length above which the pause grows trades completion time for latency. Three alternating runs with the default options, each
the first tree of a process that had served 7 s of the mix, at 10,000 requests/s:

| Limit | Complete, s | Other tenants' p99, ms |
|---|---|---|
| 2 ms | 3.7; 4.5; 3.9 | 57; 59; 73 |
| 1 ms | 7.3; 7.8; 8.1 | 32; 24; 28 |

The limit is now 1.5 ms, which is interpolated and not measured. With 2 ms, a warmer process took 2.6 s with a p99 of 58 ms, then 2.3 s
with 32 ms, and at 30,000 requests/s 5.2 s with 33 ms. These are percentiles of all requests; the slowest rare type had 53 to 130 ms.

Without traffic, 1, 3 and 10 million direct children took 1.01, 2.78 and 9.39 s on nodes of 24 GB. On nodes of 2 GB and a loaded
machine they took 1.7, 7.4 and 37 s; compaction used a quarter of that run's CPU, loads included.

## Collectors

Saturated requests/s, and the workspace delete's p99 at 70,000 requests/s for 22 s, with four loops and a heap of 3 GB:

| Collector | Requests/s | p99, ms |
|---|--:|--:|
| G1 | 107,000 | 57 |
| Shenandoah | 97,000 | 83 |
| Generational Shenandoah, while the host was busier | 91,000 | 225 |

With three loops, ZGC saturated at 89,000, Shenandoah at 96,000, and G1 with a young generation of 48 MB at 82,000. None had a p99
below 66 ms at 75,000 requests/s. I had expected a concurrent collector to win. Its threads take processors from the loops for much longer
than a pause lasts. Four collector threads instead of eight did not shorten G1's pauses, nor did touching the heap at the start.

## Tried and dropped

Runs of one build differed too much, so these were switched inside one process, every 1.5 s at 70,000 requests/s. With four intervals
each, the first two seemed to cut the tail by a third, but so did identical settings. These are medians of ten intervals:

| Setting | Median of a project delete, ms | p99 of all requests, ms |
|---|--:|--:|
| Both of the next two | 14.5 | 20 |
| Only short time slices, from `sched_setattr`: 0.1 ms for the log's worker, 0.5 ms for loops | 13.8 | 17 |
| Only handing a frame's messages to other loops at once, instead of at the end of the turn | 14.2 | 18 |
| Both, and at most eight statements started in a turn | 13.9 | 18 |

Short slices cut the wait for a sync from 1.8 to 1.4 ms, and caused a third more syncs. In four intervals each, these gained nothing
either: no spacing of syncs, a worker that starts the next sync itself, and a sync right after a peer's frame. These were worse: a flush
after every frame, polling for 100 µs before a loop sleeps, and 24 running statements for each loop.

## Overload

At 140,000 offered requests/s on 9,000 connections, with 1 s of warm-up, the cluster served 68,000. The generator retried 13,885 attempts,
and the slowest cascade ended 18.5 s after its scheduled time. That is above the sustained rate but well below saturation. The servers
used only 9.8 of 12 cores, so I suspect the generator, whose 9,000 threads ran under ZGC for the first time.

## Not tried

- A rate limit on flushes that follows the write rate. A lower priority is simpler, but could starve them during a bulk load.
- Letting a delete step pass a SET NULL of the same row that is still being replicated. It saves at most one round.
- A start from a JVM training profile. A new process still needs 10 to 15 s of the mix to reach its full rate.
