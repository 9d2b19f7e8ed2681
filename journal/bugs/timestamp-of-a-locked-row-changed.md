# A migration changed the timestamp of a locked row

Found by an independent model tester.

**How it showed.** Between a backfill with a `touch` trigger and its commit, `SELECT updated_at ... FOR UPDATE` returned the old timestamp. After that commit, the same transaction read the new one, although it held the row's lock.

**Cause.** [The timestamps take effect without a write](../design/backfill-timestamps.md), so no row lock stops them. Only transactions that had written the table claimed them.

**Fix.** A transaction that holds a lock which excludes the table's writers claims them too, so it waits for the block.

**Cost.** That wait, which PostgreSQL has too.

**Test.** `BackfillTimestampTest.timestampOfALockedRowDoesNotChange`.
