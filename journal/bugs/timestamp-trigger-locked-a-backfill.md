# A timestamp trigger made a backfill lock its table

Found by an independent model tester.

**How it showed.** On a table with the manual's `touch` trigger, the first migration recipe made a concurrent insert wait, and gave 54000 for 60,000 rows.

**Cause.** The trigger assigns an existing column, so the `UPDATE` was no column backfill.

**Fix.** The batches store the timestamps beside the old values, where they take effect with the block. [The design](../design/backfill-timestamps.md) has the rules and their cost.

**Test.** `TableLockRuleTest.backfillWithATimestampTriggerStaysOnline`, `BackfillTimestampTest`.
