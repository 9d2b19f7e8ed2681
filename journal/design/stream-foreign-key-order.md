# A stream order that keeps foreign keys valid

**Problem.** KinDB deletes a parent before its children, so a consumer that enforces foreign keys could apply no cascade. Within a transaction, the stream had all deletes, then updates, then inserts, which also violates immediate keys.

The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When a delete is sent | When its tombstone has ended, and no delayed row references it | At the end of its cascade: memory grows with the cascade, and keys are reused meanwhile more often. One stream transaction until no cascade is open: under steady traffic it never closes |
| NO ACTION diamonds | Rows under a blocking key wait for their whole cascade | Tombstones alone, as first designed: such a row has none, although a doomed row still references it |
| A write that needs a delayed row's key | Send that row first, and accept a missing parent | Keeping the output transaction open, as first designed: a subscriber's table copy can end inside it |
| LSNs | A delayed delete keeps a spare LSN of its own transaction. The end of a tombstone is an empty transaction | Counting released rows: commit LSNs would depend on what a slot has seen, and slots would differ |
| Resuming | The stored position has the delayed rows | Decoding again from the oldest delayed row. That is wrong: a row can be held by one that was released before the confirmation, so the replay releases it early, below the confirmed LSN, and it is lost |
| A subscriber's table copy | Its slot delays nothing | The same order: a new slot has not seen the earlier rows, so it can delay a row that the main slot has already released, and neither sends it |
| Too many delayed rows | Send the oldest, at a fixed limit | An error, which would stop a subscriber that checks no key. A limit that follows the node's memory, with which a resumed stream would differ |

A delete is acknowledged up to 200 ms before its tombstones are removed. `pg_current_wal_lsn()` therefore waits for the tombstones of ended cascades; otherwise the way back to PostgreSQL could miss the last delete.

## On real processes

A PostgreSQL 15 subscriber enforced all foreign keys as NO ACTION, with its internal triggers set to `ENABLE ALWAYS`. It followed the scattered mix through a kill of its node, added, rewritten and dropped columns, a join,
a delete of 500,000 rows with a second kill, and that delete's undo. Its only error was the lost connection, and all tables were equal after the delete and after the undo.
Four nodes, the subscriber, the generator and a simulator shared two CPUs, so the run gives no usable timing: the delete took 76 s, the slot lagged by 60 s, and the mix was served at a quarter of its rate.

## Updates of UNIQUE keys

| Case | At first | Now |
|---|---|---|
| `rank = rank + 1`, where each row takes its neighbor's value | A delete and an insert for all but one row. A consumer that removes a file at each delete event would have lost those files | Updates, in the order of their dependencies. Only the rows of a cycle are split |
| An exchange under a `DEFERRABLE` constraint | Split | Updates, as PostgreSQL sends them. Its subscriber does not check such a constraint |
| `ON UPDATE CASCADE` of a referenced UNIQUE key | The cycle had the order of the partitions, so a child could precede its parent, which no immediate check accepts | The parent first. The consumer's own action then moves the children |

An UPDATE is never delayed: that would have to delay every later write of its row, and every reference to its new key. So at first one case was a stated exception, which I tried on a PostgreSQL 15 subscriber with enabled foreign-key triggers.
A delete and then the key's update worked, also with 52,000 descendants, since a later statement expands a block's cascades. The update under a deferred key, and then the delete, stopped the subscriber with 23503.
A commit now expands its cascades if a deferred check needs them, so the stream has no such transaction. `ReplicationTest` runs both orders on that subscriber.

## Large cascades, DDL and new slots

The first version sent a row before its children at two fixed limits, and at any DDL or slot creation during a wait. The rejected options were reasoned about, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| More than 48 MiB of delayed rows | They are released as before, into a joined transaction | An error: it would permanently stop the subscribers that check no key. A delayer on disk: each write would need a lookup there. Deleting table by table: wrong for a table that references itself |
| A joined transaction above 32 MiB | A temporary file, and a sort of key hashes for only the changes that depend on a released row | A limit that follows the node's memory: a reader that resumes inside the transaction could not tell what its predecessor had sent |
| The order of the clients' changes | Kept: after one of them needs sorting, all later ones are sorted too | Letting independent ones go first, which needs less memory but reorders an outbox |
| A new column, an index, a TRUNCATE | They stay inside the joined transaction | |
| A rename or a new key above a running cascade | The DDL waits, as it would for PostgreSQL's deleting transaction | Both names in one transaction: no subscriber has both |
| A new slot | Its creation waits for the running cascades | Sending the cascade's rest ahead of the snapshot: a subscriber that copies a table there would skip those deletes |

My first version of both waits ended with the cascade's last step. The rows then still came in the wrong order, because the stream releases them only when their tombstones are removed, 200 ms later.

**What that version did not solve** (see [the next](stream-waits-without-limits.md)). A table that is unrelated to the cascade can be written under two names within one wait. That needs two commits at the cascade's end, and a restart between them is the normal case, since the subscriber stops at the new name.
I designed that split twice. With the first commit at the rename's LSN, its changes have LSNs above their commit, and Debezium would resume too late. With both at the end, the second part depends on the consumer's publications, which an operator may change just then. Both could lose changes, which is worse than the order.
Making every such DDL wait for all cascades would delay migrations of unrelated tables, and would still miss the cascades that begin meanwhile.

The first version with a temporary file failed on a node of 512 MB: the 48 MiB of delayed rows and the sort together took the whole memory budget, and the next page of the log was refused.
A cascade that has exceeded the limit now delays only its tombstones, and a page within the merger's own target is never refused.

A PostgreSQL 15 subscriber enforced all keys as NO ACTION, beside one node, in one run each:

| A delete of 500,000 rows | 0.4.0, 1 GB | Now, 512 MB |
|---|---|---|
| 440,000 of them are under a NO ACTION key, whose children the cascade reaches last | Stopped with 23503 | Equal, 11 s after the cascade |
| The root's parent is deleted and its UNIQUE value reused during the cascade | Stopped with 23503 | Equal, 5 s after the cascade |
