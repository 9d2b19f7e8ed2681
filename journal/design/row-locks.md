# Row locks

## Problem

Transaction blocks were optimistic. On release 0.1.0, "lock the workspace, count its seats, insert one" exceeded the limit in 20 of 20
workspaces without an error, and "lock the project, delete it if empty" cascaded to an acknowledged task. 11 to 23% of read-modify-write
transactions on 20 rows failed, and a job queue ran 31 jobs 200 times. Applications use row locks as mutexes and have no retry loops.
Three mechanisms softened the conflicts (leases, contended keys, block patches), and none gave exclusion.

## Options

The rejected options were judged on paper unless the row has a result.

| Question | Chosen | Rejected |
|---|---|---|
| Where locks live | The leader's memory, with a token that the commit presents | The log: one more synced round for each statement, to save a 40001 after a crash |
| One table or two | Row locks beside commit locks | One table. A change of a referencing column must exclude references at the commit (I10), but not for the whole transaction, where PostgreSQL lets both run |
| Token | One for each transaction and partition | One for each lock. The commit would have to list every lock, and any loss fails the transaction anyway |
| Liveness | The leader asks about old holders | Renewal by the gateway: a message a second to each partition with a lock |
| Moves | The old leader's last log entry lists the holders | Gateways reclaim their locks in a grace period, which stops all locking meanwhile and needs a clock |
| After a wait | Evaluate the conditions again on that row | Run the statement again. It sees rows that began to match meanwhile, which PostgreSQL does not |
| Many rows | Try all at once, and release those after the first busy one | Wait for all in parallel, which deadlocks `ORDER BY id FOR UPDATE`. One by one costs a round trip for each row |
| Victim of a deadlock | The wait that began last. It finds the cycle itself | The youngest transaction, which needs a remote abort and differs from PostgreSQL's usual choice |
| Autocommit writes | No lock until a commit meets one | Always lock: one more round trip for every statement |
| A waiting patch | A mode that patches share | An exclusive lock. New patches would find it held and queue too, so one block could serialize a hot row for as long as the load lasts |

The list of handed-over locks is part of the replicated state, and the new leader clears it before it answers for any lock. Keeping it only in
the followers' memory looked sufficient. But a leader that started from a snapshot would not clear it, and its successor would revive old tokens.

## Wrong guesses

| Guess | What showed otherwise | Now |
|---|---|---|
| A waiter should skip a row that was deleted and inserted again, as PostgreSQL does | 5 seeds of the simulator's regular test were not linearizable: `UPDATE ... WHERE k = 0` changed no row although one always had that key. That held for UNIQUE keys after primary keys were fixed | The statement acts on the new row. It is a documented difference |
| Testing the fence when a request arrives is enough | 6 of 700 seeds: a waiter read the dropped storage of a rewritten table and reported 0 rows | It is tested after the wait too |
| A block that did not write a table can ignore its rewrite | 1 of 400 seeds: the new storage had none of its locks | It fails with 40001 |
| A check can wait for a row's writer, release the lock and try again | 1 of 400 seeds made no progress: the next writer in the queue always had the row by then | It waits once for each row |
| Locks make the block history unnecessary | 1 of 500 seeds: a foreign key was added after a statement, which had therefore locked no parent | Only the check of UNIQUE keys is gone |
| A gateway that is silent for 4 s is dead | An update of 200,000 rows lost its locks twice on a loaded machine, while its loop planned the commit | The timeout grows with the number of locks |
| The memory estimate of a row covers its locks | A block of 40,000 rows with six UNIQUE keys ran a 512 MB node out of heap | Each further lock counts 300 bytes |
| A longer timeout is enough for that update | It still lost its locks in 2 of 2 runs, within 3 s. The stalled loop made the node report its links as down, and its own partitions failed over. No single pass over the rows dominated the profile | The commit yields the loop between its passes from 10,000 rows on. 3 of 3 runs committed, in about 2 s. The passes were [sliced later](large-commits.md) |
| A cascade step can remove holders until it is first | It also removed the repeated copies of itself, which delayed the delete's acknowledgement | It removes only transactions |
| A queue is slow because its scan first asks every partition for its clock, or fetches too few rows | Neither change helped: 360 to 690 claims a second on 20 jobs, against 1,250 in one run before. A queue within one partition reached 510 to 1,040 | Both reverted. [Later work](contended-transactions.md) found three costs that hid each other |

The differential test against PostgreSQL agreed on 282 of its first 300 interleavings. Most of the rest were REPEATABLE READ: `ON CONFLICT`
must look at the newest keys, and a row that has already changed must fail without a wait. It also found an older fault, in which an upsert reported a
duplicate primary key although its arbiter had the same conflict.

## Measurements

Three nodes with two event loops each, on a 32-core machine whose load average was 20 to 40 from other work, so the figures are rough. pgbench with 16
clients on one row, three runs:

| Load | Updates a second |
|---|---|
| Autocommit increments | 26,989; 22,293; 32,807 |
| The same, while another client increments in 20 blocks a second | 25,878; 18,908; 30,298 |
| Increments in blocks | 1,128; 998; 1,323 |

One run of `bench contention --duration 5` had no failure and no violation. Requests a second:

| Workload | 1 row | 20 rows | 1,000 rows |
|---|---|---|---|
| Seat limit | 115 | 1,675 | 5,657 |
| Task counter | 309 | 4,143 | 5,357 |
| Delete if empty | 822 | 5,661 | 7,886 |
| Job queue | 143 | 1,250 | 578 |

The cost is that blocks on one row now run one at a time, over the client's round trips, where block patches let them overlap.
