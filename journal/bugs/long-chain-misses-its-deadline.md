# A long chain misses 60 s from its commit (open)

**Found by** an independent model reviewer of the journal. Of a self-referencing chain of 100,000 rows, 36,160 remained 60 s after the delete of its first row.

**Cause.** A row's children are listed only in that row's partition. So a chain is a linked list across the cluster, and each of its rows takes a request and a replicated log entry in series.

No design keeps a fixed deadline for every length without delaying or refusing the commit, since each row takes some work. These designs were examined, and none was built:

| Design | Why not |
|---|---|
| Send the next step before the row's delete is durable | After a leader change, the row may be alive again and get another parent, when its descendants are gone. That loses data |
| Read ahead, and delete many rows in one transaction | Finding the next row still takes a message: for 100,000 rows, at least 150 s at a round trip of 3 ms |
| Scan the whole reverse index, find the chain in memory, and delete it in transactions | It would raise the limit. But its cost follows the table and not the cascade, and it needs a new kind of transaction that continues a cascade |
| Refuse a deep chain | Measuring the depth is the same serial walk, before every delete in such a table. The chain could then not be deleted in one statement |

Since the 60 s start at the commit, a later attempt moved the walk before it: the delete was *expanded*, as a block does that reads the table afterwards.
It was measured in the simulator, on a chain of 2,000 rows with every request delayed by 50 ms.

| Case | Result |
|---|---|
| A cascade | Complete 108 s after the statement began |
| Expanded | Commits after 106 s, and leaves no cascade |
| Expanded, while the table gains a column every 60 s | Each change restarts the walk; 40001 after 26 minutes, with nothing deleted |

That meets the deadline only by postponing the commit: no row is gone sooner. It also fails under DDL and above the size limit of a transaction, where a cascade succeeds. So it was not adopted.

By default a delete is acknowledged only when its cascade is complete, so a long chain delays the statement and leaves no row behind it. With a lower `cascade_wait`, rows remain for longer than 60 s.

**Test.** `CascadeDeadlineTest.longChainIsRemovedWithin60Seconds` is expected to fail.
