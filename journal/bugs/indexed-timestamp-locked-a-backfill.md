# An index on `updated_at` made a backfill lock its table

Found while [the timestamps of a backfill](../design/backfill-timestamps.md) were designed.

**Symptom.** With an index on the column of a `touch` trigger, the first migration recipe stopped the table's writers, and gave 54000 for a large table.

**Cause.** Other sessions need the entries of the old timestamps until the commit, and the block needs those of the new ones.

**Fix.** The existing index keeps the old values. The block stages a replacement before it commits or reads the table, and a staged index has the pending timestamps. The job's rollback and publication then remove one of the two, also after a crash.

**Rejected.** Both entries in one index, told apart by their reference ids. During the backfill, `ORDER BY updated_at DESC LIMIT 20` would skip one pending entry for each row of the table, and a pass would have to remove half of the entries afterwards.

**A hazard found by reading.** With `timestamptz(0)`, a concurrent update can assign the stored value again. No stamp changed then, and the pending entry would have stayed valid. A write now stamps each pending column.

**Cost.** `COMMIT` includes an online build of each such index, which no cancel request interrupts. Rows that the block buffers after that build leave one stale entry each.

**Not solved.** A trigger that writes other columns or tables, or a timestamp in a constraint, still makes the `UPDATE` an ordinary one. Its writes must be in the block's commit (`backfillWithAnAuditTriggerStaysOnline`).

**Tests.** `BackfillTimestampTest.backfillWithAnIndexedTimestampStaysOnline`, `IndexedBackfillTimestampTest`, and a generator of `MigrationInterleavingTest`.
