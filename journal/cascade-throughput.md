# What a cascaded row costs, and who waits for it

All timings here are single runs on 12 vCPUs of a machine that other jobs loaded heavily (load average 35 to 75 on 32
vCPUs), three nodes, 256 partitions. They show directions, not sizes: PostgreSQL took 12.7 s for the same tree under
those conditions. The alternating runs on a quiet machine are in `docs/performance.md`.

## First version: every deleted row was a tombstone

A row with an entry in another partition stayed a tombstone until that entry was removed. The 500,000-row tree took
12.8 s, and other tenants were served at 265 requests/s of 2,000 offered. The profile was flat, so I counted instead.
A comment cost a share of one step entry, but also a whole log entry to remove its author entry and another to remove
its tombstone: the 5 ms that removals lingered collected about one per destination. And only step *evaluation* was
throttled. The work that it caused on followers and on other partitions, several times larger, was not.

## Changes, in order

| Change | Result |
|---|---|
| A leaf leaves no tombstone. Its remote entries go to a replicated queue and are removed in rounds. Runs of 4,096 or more entries are deleted as a range. At most 256 steps per loop are in replication | **Worse: 167 s** |
| A step request is answered within 1 s, started or not; the window shrinks from 32,768 to 32 steps per partition; steps wait for company while many are in flight; 4 loops a node instead of 2 | Tree 10.0 s when idle |
| Huge pages and the value cache (see `mix-cpu.md`) | Tree 7.6 s under traffic, all of which was served (p99 291 ms); 1,000,000 direct children 7.1 s |
| Rows of a batch read with one multi-get; 2,048 steps in replication on a loop that serves no reads | Direct children 3.9 s; tree 6.3 s when idle |

The 167 s was congestion collapse, and my own doing. Pacing moved the queue from the sockets into the scheduler. With
32,768 steps per level, on three levels and six loops, it held more than 3 s of work, which is the router's timeout.
Every request was then sent again, and queued behind its own first copy. The router also took the long polls for
silence and pinged all replicas, which showed as 9% of the CPU. The lesson: a queue behind an RPC needs its own
deadline, shorter than the caller's.

Dropping the leaf's tombstone is safe because entry keys include the reference id. The pending removal cannot hit an
entry of a re-inserted row, so it has no reason to block that insert. It also removed a log entry type: the record
that a tombstone's steps are done is now the removal of the tombstone itself, which queues its UNIQUE entries.

## Yielding to clients

A limit on steps in replication bounds queues, but still lets cascades take every idle cycle. In the demo (five and
six nodes on 16 vCPUs, 640 requests/s) the loops were then descheduled for long periods, and clients saw a p50 of 1,810 ms
during the giant delete. I considered pausing by commit latency, and rejected it because a slow disk or network would
throttle cascades for no gain. Instead, a cascade that is between 100 ms and 15 s old pauses for six times the wall time
that its last batch took to evaluate. The next demo run had a p50 of 6.6 ms and a p99 of 96 ms, and the cascade took 12.1 s
instead of 13.9 s. The machine was also less loaded in that run (its steady-state p99 was 6 ms, against 28 ms).

## Tried and dropped

- RocksDB's `memtable_insert_hint_per_batch`, for the sorted deletes of a step batch. A node halted at start-up with
  "two consecutive TryAgain in WriteBatch handler". The cause was a batch with a range deletion; the hint is now used
  only for batches without one.
- Trusting `multiGetAsList`: it returns a list of values, with no status for each key. A failed read taken for an absent
  row would skip a step and leave an orphan, so each absent key is confirmed by a get.

## Not tried

Passing the entries that the emptiness check has already read to the driver, which saves a seek per inner row; and
running a co-located subtree inside one partition's log entries, for the tenant layout.
