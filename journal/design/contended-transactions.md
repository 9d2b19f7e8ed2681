# Rounds under a row lock

## Problem

With [row locks](row-locks.md), blocks on one row run one at a time, so their rate is one over the time for which the lock is held. They ran at 0.2 to 0.8 times
PostgreSQL's rate, and a `SKIP LOCKED` queue at less than 0.1 times. The shared machine's timings vary by more than most single changes gain, so I counted
serial round trips between nodes in the simulator (`LockRoundCountTest`: three nodes, 10 ms for each round trip, six clients).

## One hot row

The block increments a counter and inserts a child. Each row of the table turns one change off and leaves the others on.

| Variant | Round trips for each commit |
|---|--:|
| None of the changes | 7.1 |
| All | 4.7 |
| The next holder waits until the previous outcome is replicated and applied | 5.4 |
| The gateway's own replica does not count as the confirmation of leadership | 5.3 |
| That, and leadership is confirmed after the wait | 6.3 |
| The outcome may be deferred in a partition that the commit only references | 4.7 |

- **Handing over the row.** A commit of several partitions is durable when all have voted, so the leader builds the row from the prepared write when the outcome
  arrives. A commit of one partition is not known until it is replicated, and a new key needs the stored entries, so those still wait.
- **Confirming on arrival.** The reported row must include what was acknowledged before the request, and nothing later. A confirmation at any time after the arrival shows that.
- **Deferral.** I expected it to explain the slow seat limit, whose parent looks like a mere reference to the commit. That was wrong: frames are deferred only with nine or more
  peers. A commit that held a lock against updates now sends its outcomes at once, but its gain on a large cluster is not measured.
- Releasing locks with the commit's own message was already the case.

The seat limit gains least. Its next statement lists the children, and that read still waits until the previous outcome is applied. Reading through known outcomes
would change every snapshot read, and was not built. Nor was skipping the request for a row that the block has already locked: if that lock is lost, the statement would
return a stale row, which I6 forbids even in a transaction that will fail.

## The queue

An earlier attempt removed the scan's round of clock requests, and read more rows, without a gain. There were three costs, and each hid the others:

1. The scan started at an uncertain snapshot. With 16 workers some partition nearly always has a prepared or newer write, so the merged scan failed, and the
   scan of each partition then restarted the statement.
2. It read one row. That row was locked, so all partitions were read again.
3. Each skipped row took a round trip.

| Step | Jobs a second, 20 rows | 1,000 rows |
|---|--:|--:|
| Before (one event loop on each node) | 1,183 | 413 |
| A certain snapshot at once, 32 spare rows, and a parallel probe | 1,414 | 1,149 |
| Clock requests and the certain scan merged on each node (two event loops, on a busier machine) | 1,788 | 1,655 |

These are single runs of 2 to 5 s on the shared machine, and the last also has more loops, so they show only the direction. In the simulator, a claim behind 23 locked rows
takes 6 round trips. Without the probe it takes 42, of which the missing confirmation by the gateway's replica and the late confirmation cause a part: with the probe alone it takes 8.

| Rejected | Why |
|---|---|
| Lock the next rows in parallel, and release all but the first | Other workers would skip rows that nobody takes, and could find the queue empty |
| Read each partition's newest state without a snapshot | A worker could take a job and miss an older one that was committed before it |
| Skip locked rows in the leader's scan | It saves the probe's round, but makes every scan request carry a lock mode and an owner |

The remaining cost is the visit to each of the 256 partitions, twice for each claim. A queue whose primary key starts with a queue id lies in one partition and avoids it.

## The tenant layout

A new comment there is a block of two statements, which now take locks. Three alternating runs on a quiet 32-vCPU machine, saturated
(`scripts/compare-with-postgres --layout tenant --rows 500000 --rates 150000 --blocks 1 --duration 11`, servers on 12 CPUs), gave 80,424, 62,729 and 78,073 requests a
second for release 0.1.0, and 84,753, 84,691 and 83,390 for this one. The comparison includes every other change since that release.

## Under moves and schema changes

The builds before and after these changes ran `scripts/measure-operations contention --duration 8` at the same time, once, at a load average of about 50. Requests a second, old and new:

| Workload | 1 row | 20 rows | 1,000 rows |
|---|--:|--:|--:|
| Task counter | 258, 326 | 1,566, 1,856 | 1,908, 2,377 |
| Delete if empty | 644, 672 | 1,942, 2,260 | 2,627, 2,820 |
| Job queue | 42, 43 | 354, 354 | 282, 402 |

The queue's gain nearly disappears here. I did not find out whether the starved machine, the moves or the schema changes cause that; a merged scan falls back to single
reads whenever one partition has a new leader or another catalog version.

Both builds also failed, 10 and 5 transactions. An open transaction gets 40001 if a column that it wrote is dropped, because the migration may have copied that column without
the buffered value. An inserted default counts as written. Ignoring defaults would be wrong after `UPDATE t SET b = a; ALTER TABLE t DROP a`. The catalog has to record
whether the dropping transaction read the table, which is not built.
