# A workspace of 500,000 rows could not be deleted on a real schema

**Found by** an independent model tester.

**Symptom.** With an audit or counter trigger, REPEATABLE READ, a later read in the block, `WITH` or a deferrable key, the delete got 54000 at any `--memory`, after 10 to 18 s.

**Cause.** Such a cascade is expanded into its transaction, which had a constant limit of 300,000 rows. Without the constant the delete got 40001 instead:
unsliced passes and one garbage collection each stalled the gateway for over 700 ms, and the election that followed lost its row locks.

**Fix.** Memory limits a transaction, its passes yield, and a count refuses early what cannot fit. [The design entry](../design/huge-transactions.md) has each step.

**Cost.** The statement holds its locks for 12 to 36 s, and for about three minutes with an audit row for each of 500,000 rows.

**Open.** The log entry of one partition is applied in one task. With 500,000 co-located rows, or direct children of one row, that stalls its replicas for one to three seconds. With a slot, the delete can get 40001.

**Test.** `CascadeLimitTest.largeCascadeSucceedsUnderRepeatableRead`, `HugeCommitTest` and `EarlyRefusalTest`, which catch eight mutations.
