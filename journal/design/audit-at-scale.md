# An audit under traffic

## Problem

`kindb check` of 208 million rows on 48 machines had not finished after 250 s, and showed no progress. The goal is five minutes, under the mix.

It already ran on all leaders, with local scans and a digest ([scale.md](scale.md)). Three local nodes with 6.3 million rows showed what remained: 25 s when idle, and **no end after 150 s** under 4,000 requests/s.
Each slice had a snapshot of its own, so every write between two of them made a bucket mismatch, and so did every stale entry. All rows of such a bucket, 3,000 at full size, then needed remote point reads.

## Options

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Writes between the snapshots | One pin, which the slices borrow | `Snapshot.adoptPin`, which sends a request to every partition from every slice |
| Stale entries | An invertible Bloom lookup table of 1.9 MB, which yields the differing entries | More buckets: each slice returns all of them, and 20,000 stale entries would need millions. A second digest with finer buckets: another full scan. Sending each entry to its leader: 14 GB |
| A sketch that overflows | Repeat the first pass, twice at most | Point reads at once, which take hours at full size. They remain the last resort |
| Progress | Notices | A view, which needs a second connection and a registry of audits |

The bucket sums still decide. The sketch only discounts entries that no row requires, and narrows the second pass to the rows whose hashes it has yielded.

## Results

| | Before | After |
|---|---|---|
| Three nodes and the generator on four CPUs, 6.3 million rows, idle: first and second audit, one run | 34 and 25 s | 33 and 21 s |
| CPU time of the second, with all three replicas' checksums | 10.9 µs a row | 10.6 µs |
| The same cluster under the mix | Over 150 s, in one run | 25 to 37 s in four runs, before the pacing below |
| `RepairBenchmark check`, 48 simulated nodes with 125,000 rows: time; frames; pin requests | 12.9 s; 1,019,000; 383,000 | 6.8 s; 311,000; 4,096 |
| p99 of an insert meanwhile | 143 ms | 29 ms |
| 48 machines with 44 million rows under the mix, one run, before the pacing | | 37 s. The mix's p99 went from 155 to 159 ms |

The shared pin, the sketch and the four concurrent partitions were not measured separately. Idle, only the last matters.

## Pacing

The local cluster saturates its CPUs. Each row is one run under the mix, on a machine with a load of 35 to 69. Without an audit the p50 was 4 to 5 ms.

| Pages | Replicas | Seconds | p50 during the scans | During the comparison |
|---|---|--:|--:|--:|
| Do not yield | No pause | 25 | 11 to 15 ms | The generator's 64 connections fell 1.9 s behind |
| Do not yield | Pause of three times the duration | 67 | 21 to 42 ms | 4 to 7 ms |
| Yield to short statements | The same | 76 | 7 to 12 ms | 4 to 7 ms |

The first row had fewer connections and a quieter machine. On 48 machines the workers used only 0.3 cores without yielding, since a page mostly waits for threads there. So pages yield below twelve nodes.

A wrong guess: that the audit lacked CPU or parallelism. Another: that latencies of 2 to 3 s in the first local runs were the nodes'. They were the queue of a generator with too few connections.

## What is left

- An audit that begins while over 95,000 entries are stale or lack a parent, three times in a row, falls back to point reads of most rows.
- Each partition costs about 45 ms of serial requests, mostly for its replicas. Three nodes with 4,096 partitions and 100,000 rows need 80 s.
