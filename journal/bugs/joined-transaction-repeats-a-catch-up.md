# A catch-up within a joined transaction was applied twice

**Found by** an independent model tester. No release has the bug.

**How it showed.** A PostgreSQL subscriber's workers restarted while a copied table caught up, beside a cascade and a reused key. The table got two inserts twice. A second script got one insert twice when only the apply worker restarted, within the last part of a joined transaction. That script depends on the socket buffers: it failed only once the subscriber paused 50 rows before the commit, and not 1,000.

**Cause.** A table's catch-up ends at some LSN, and the apply worker then applies every transaction of the main slot that commits at or above it. A joined transaction has the commit LSN of its last member, so a catch-up must not end after some of its members. Two LSNs could be there:

1. The table's slot sends the members one by one, so its replication origin advances into the range. A restarted worker takes that origin as its position, and stops at once if the apply worker is behind it. The apply worker is: its origin does not advance for changes that it skips.
2. The apply worker reports the LSN of its last message as flushed, also within a transaction. The slot stored that, and the next connection's [first keepalive](reconnect-during-a-table-copy-lost-changes.md) made it the target of a catch-up.

**Fix.**

1. `TableCopyCheck`, which refused a snapshot within a range, also refuses `START_REPLICATION` there with 40001, until the main slot has confirmed the range. The apply worker then passes the range without the table, and the next attempt catches up beyond it.
2. A confirmation within a range counts as its begin.

| Rejected option | Why |
|---|---|
| The table's slot joins the same ranges | It delays no deletes, so it would need a second decoder throughout each catch-up |
| The table's slot waits for the main slot's confirmation | The apply worker sends none while it waits for a catch-up |
| The main slot splits the range | It does not know where a catch-up has ended, and a subscriber that enforces foreign keys would stop |
| The table's slot begins with the rest of the range | The worker may stop before the first message arrives |

**Cost.** A resumed copy decodes the backlog of the slots that are behind it. A refusal costs one `wal_retrieve_retry_interval`, or longer while another consumer lags, since nothing tells which slot is the subscriber's.

**Not covered.** The check misses a main slot that is idle at the copy's `START_REPLICATION`, if another slot is more advanced. The apply worker must then have begun the catch-up before it noticed the end of its connection. Reading all idle slots would let an abandoned one block the copy. `tableCopyDoesNotResumeWithinAJoinedTransactionOfADisconnectedSlot` is expected to fail.
A new apply worker can also start a catch-up before it reads its first keepalive, which loses rows with a PostgreSQL publisher too.

**Tests.** In `JoinedTransactionTest`: `tableCopyResumesWithinAJoinedTransactionOnlyAfterItsConfirmation` and `confirmedLsnStaysAtTheBeginOfAPartlyReceivedJoinedTransaction`.
