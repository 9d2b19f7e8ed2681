# SET NULL skipped a CHECK that reads the time or a setting

Found by an independent model tester.

**How it showed.** A row had come to violate `CHECK (size <= current_setting('app.max_size')::int)`. The delete of its parent cleared its reference, where PostgreSQL gives 23514.
`ON UPDATE CASCADE` did evaluate that CHECK, but without the session, and gave 0A000.

**Cause.** No CHECK may read a column that SET NULL clears, so a validated one was assumed to hold.

**Fix.** The schema records whether a table with such a key has a CHECK that is not immutable. The delete's probe then tests the children, as it does for a `NOT VALID` CHECK. Every action evaluates CHECKs with its session's times and settings.
Only the statement does so: the settings may have changed by the commit, or by a later expansion.
Running these actions in the transaction was rejected, since `CHECK (created_at <= now())` would then limit the size of a cascade.

**Cost.** Such a delete reads the affected children before it commits, and is no tree delete if it has one.

**Test.** `CascadeLimitTest.setNullEvaluatesACheckThatDependsOnASetting`, `compatible/routines/action_constraints.test`.
