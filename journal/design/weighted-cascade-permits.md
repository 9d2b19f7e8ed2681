# One exact count and one weighted permit admit a large delete

## Problem

Admission had three mechanisms in 964 lines. `CascadeAdmission` guessed a cascade's size from presumptions, bursts and its table's history, for each event loop. `CascadeSizeEstimator` sampled it again, inside the vote, under commit locks.
And a commit in many partitions was sent up to three times, with different multipliers for those samples.

The sample missed one large branch among more than 128 rows, and everything below a UNIQUE key or depth 64. The multipliers made a delete of 17,000 rows wait behind giant ones.
An estimate that timed out early [counted as small](../bugs/concurrent-large-deletes-were-all-admitted.md).

## Who counts

| Option | Result |
|---|---|
| The gateway counts before every delete | Rejected by arithmetic. Reading the root's children is one more round trip for every delete of a task, user, project or workspace: 5, 5, 8 and 11 instead of 4, 4, 7 and 10 |
| Only a root with many children is counted | Misses a workspace with one project of 34,000 tasks, which was [a bug before](../bugs/large-tree-below-few-children-got-no-permit.md) |
| The gateway skips the last level | The same round trips as before, but most rows are in that level |
| **The root's leader counts up to 1,024 before the vote; beyond that the gateway counts everything** | Chosen. The leader's count holds no lock, asks for no permit and keeps no state |

Both use `DescendantCounter`. Partitions turn rows into ranges themselves, so the counter needs no catalog, follows UNIQUE keys, and sends one request to a partition where the sample sent one for each range.
In `PacketCountTest`, a project now takes 7.2 round trips and 31 calls, and a workspace 10.2 and 123. The sample took 7 and 32, and 10 and 130.

## The weight

A plain weighted semaphore would block a delete of 2,000 rows while two giant ones hold the capacity. Two semaphores, for giant and for medium deletes, need two capacities.
But the scheduler already lets narrow cascades pass wide ones, and under such sharing a job of size w is delayed by at most w for each other job. So each permit counts with at most the waiter's weight.
That one rule replaces the limit of each loop.

Waiters must count too, or a stream of medium deletes starves a giant one. If all of them counted, 20 waiting giants would block every delete above about 3,000 rows, so only as many count as there are full permits.

## Wrong guesses

- The first design refused a large delete before its conditions were checked. One that RESTRICT refuses would have taken a permit, and kept it for 5 s. The vote now reports conditions first.
- Both counts first allowed 256 levels. A chain takes one round trip for each, so a deep one waited for 512 before its commit. With 32 and 128, a chain of 200 rows took a whole permit, and so waited 3 s after a change of the permits' leader, which `LongCheckTest` noticed.
  I first blamed the counts' round trips, but fewer levels changed nothing. They now allow 32 and 256; a deeper chain still takes a whole permit.
- The count first waited 3 s for an election, at every level, to miss fewer rows. `LostBackfillTest` then showed small deletes that did not commit during an outage. It waits 1.5 s, once, as the sample did.

## Cost

An exact count reads more than a sample. These are single simulated deletes of a workspace with 10 projects and three comments for each task, on 9 nodes with 256 partitions and a round trip of 2 ms:

| Rows | The sample | Rounds of 256 rows | Rounds of 1,024 rows (chosen) |
|---|---|---|---|
| 811 | 21 ms, 925 calls | 21 ms, 943 | 21 ms, 941 |
| 2,011 | 80 ms, 1,694 | 92 ms, 2,047 | 90 ms, 2,013 |
| 20,011 | 104 ms, 9,600 | 164 ms, 13,036 | 120 ms, 11,165 |
| 100,011 | 159 ms, 13,564 | 241 ms, 19,676 | 182 ms, 16,239 |

- A delete of 1,024 rows or more is sent twice, even if a permit is free, and depends on partition 1.
- The leader reads a root's child ranges twice. A delete with grandchildren is no longer evaluated twice.
- Until a rolling upgrade activates cluster version 5, an upgraded leader counts only its own partition.

## Tests

`DescendantCountTest`, `CascadePermitTest`, `CascadePermitTableTest` and `PacketCountTest`.
