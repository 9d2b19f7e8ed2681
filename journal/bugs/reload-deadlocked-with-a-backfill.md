# A reload of an updated row deadlocked with a backfill

Found by an independent model tester.

**How it showed.** During a backfill with a `touch` trigger, each of ten transactions that updated a row and then selected its `updated_at` got 40P01. On 0.4.0 they waited and succeeded. An `INSERT ... RETURNING updated_at` waited for the whole migration.

**Cause.** A writer [waits for the block](../design/backfill-timestamps.md) if it names a timestamp column. It held the lock of its row meanwhile, which the backfill needed.

**Fix.** A statement that has read only rows which its transaction has written does not wait. Those have the transaction's own timestamps.

**Cost.** None. A writer that goes on to scan the table, or to read another row's timestamp, can still get 40P01.

**Test.** `BackfillTimestampTest.readOfOwnTimestampsDoesNotWait`.
