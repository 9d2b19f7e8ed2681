# Batched steps

**Problem.** On 48 machines a tree of 500,000 rows took 5 to 14 s, and 260 µs of the loops' time for each row, against 45 on three nodes. Its 954,000 steps scatter over 144 loops and 4,096 partitions, which are 590,000 pairs.
So nearly every step was a call, and every second one a log entry. The root also sent only 32,768 of its 46,000 steps before half of those subtrees were gone, which made two waves.
[Scheduling](../../docs/internals/scheduling.md#sparse-levels) has the design.

## Why the recipient must pace

Fuller entries need a recipient that waits for many senders. [An earlier attempt](background-window.md#each-further-change-alone) waited inside the sender's window, which took the wait for congestion.
So a batch is outside that window. An empty batch beside it paces the frames, and the recipient paces the work with the same controller.

## Each change alone

`GiantDeleteBenchmark tunnelled 0`: 48 simulated nodes with a budget of 1 GiB, and one seed. The simulator charges no time for a call or an entry, so its own CPU time is the better guide to cost. Each row includes those above it.

| Change | Calls with steps, and empty batches | Log entries with steps | Frames | Simulated ms | The simulator's CPU, s |
|---|--:|--:|--:|--:|--:|
| None | 735,000 | 496,000 | 284,000 | 792 | 63 |
| One call for each node | 190,000 | 170,000 | 236,000 | 569 | 48 |
| Sender and recipient collect for up to 50 ms | 42,000 | 22,000 | 116,000 | 592 | 25 |
| A window of 131,072 steps, so one wave | 41,000 | 18,000 | 113,000 | 451 | 26 |

In one wave, more deletes precede their row's SET NULL, so 22,000 requests remove stale entries afterwards. They are still single calls.

| At 50,000 simulated requests/s | Simulated ms | Read by key meanwhile: p50; p99, ms |
|---|--:|---|
| None | 1,069 | 10.2; 30.8 |
| All changes, with the usual minimum of 256 for both windows | 779 | 9.4; 25.8 |
| With a minimum of 1,024 | 803 | 9.4; 20.9 |

So the larger minimum shows no gain of its own there. It is meant for a starved node, whose round trips take tens of milliseconds, and I did not measure it alone with one.

## Real nodes

| Cluster | Release 0.4.0, s | Batched, s |
|---|---|---|
| 48 machines, alternating, 500,000 rows | 8.9; 3.5; 3.4 | 2.3; 1.6; 1.2 |
| Six local nodes of eight loops on four CPUs, 1,024 partitions, 120,000 rows: the first tree of three new clusters | 14.7; 11.1; 12.0 | 10.4; 12.5; 11.2 |
| Their second tree | 8.8; 7.5; 5.8 | 3.2; 3.3; 3.4 |
| Their third | 4.2; 5.8; 5.4 | 5.2; 2.4; 4.0 |

Locally, the loops took 109 to 189 µs for each row of the later trees before, and 57 to 112 afterwards.
**A process's first tree costs two to three times as much, and hardly gains.** A node of 48 deletes only 10,000 rows of a tree, so much of that code is not compiled yet. The profile of a later tree is flat.

## Wrong guesses

- **Batches for every wide level.** On three nodes with 256 partitions, 300,000 rows then took 4.2 to 4.6 s instead of 6.1 to 6.4, but the other requests' p50 rose from 13 to 18 ms to 44 to 565 ms.
  I infer that a recipient's delay misses an overloaded follower, where a sender sees that node's own responses. So only sparse levels are batched, whose work for each loop is short.
  With that rule the same trees took 6.1 and 7.4 s, at a p50 of 13 and 21 ms and a p99 of 101 and 124. Release 0.4.0 had a p99 of 65 to 477 ms in runs before and after.
- **A request with a stale route can go alone.** The first version took 2.2 to 3.0 s on the 48 machines, once 9.1 s, and 3.8 to 4.8 s under the mix. Leaderships moved all the time there, and during the 9.1 s most loops were idle.
  A sender learned of a redirect only with its batch's response, after the siblings' subtrees. That repeated at each level, and the requests then passed a new window seven at a time.
  With four simulated nodes that give up their leaderships, the tree took 1.5 s and about 60,000 single requests. With forwarding and larger first windows it took 1.1 s and none.
- **First windows of 2,048.** An insert of `CascadeCongestionTest` took 321 ms, against its bound of 300. They are 1,024.

## What remains

| Limit | Evidence |
|---|---|
| A batch ends with its slowest partition, and a tree with its slowest node | In the simulated run with slow nodes, 99% of the steps were sent after 0.6 s of 1.1 |
| The count for the admission precedes the commit | 100 to 200 simulated ms |
| Small deletes gain nothing | A task's few steps go to different nodes. Projects and workspaces go [in one commit](tree-deletes.md), in 4.1 and 5.1 round trips as before |
| Cold rows are loaded when their batch starts | No prefetch was built: [cold cascades](cold-cascades.md#on-four-cpus-of-their-own) were bound by CPU time |
