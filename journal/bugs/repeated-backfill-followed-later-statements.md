# A repeated backfill followed its block's later statements

**Found by** an independent model tester, who compared about 85 blocks on a real node with both serial orders in PostgreSQL. The first two rows are regressions of the [repetition](../design/backfill-repetition.md).

| Symptom | Cause | Fix |
|---|---|---|
| After `setval`, the missed rows got duplicate values. A sequence that was set from `currval` started below the column's maximum, and `lastval` named the wrong sequence | Only an access of a table started the repetition | If the backfill calls `nextval`, so does a later call of a sequence function or stored function |
| The `UPDATE` saw a later table in `pg_class`. After `DROP SEQUENCE`, every attempt of the block got 42P01 | Its plan was that of the first run, but its lookups read the current catalog | They read the plan's catalog |
| A `REPEATABLE READ` update of a backfilled row followed the block, but had read another table without the block's rows | Only its reads of timestamps counted. The reason given was that such an update fails in PostgreSQL, but here it succeeds | All its reads count, and it precedes the block |
| A missed insert followed the block, but called `f(numeric)` although the block had created `f(int)` | An overload was additive unless a trigger reached its name | None is additive that accepts the same number of arguments |

**Cost.** Each online backfill stores one more claim, at its `COMMIT`. A backfill with `nextval` locks its table if the tool's version table has a `serial` key.
A `REPEATABLE READ` writer that has read a table which the block writes makes the `COMMIT` lock and repeat, or waits if the backfill has `RETURNING`.

**Wrong guesses.** A background index build cannot keep the timestamps of a rolled-back backfill, since a block waits for the build on its table. A helper table or index that the block drops stays readable for the repetition.

**Not covered.** [A later fix](missed-write-copied-rows-without-the-new-column.md) handles relations that hide others, and `pg_sequences`.

**Tests.** `BackfillOrderTest`. It also runs the blocks of `TableLockRuleTest` and `CopyMigrationTest` without `RETURNING`.
Three cases of `TableLockRuleTest` gained `RETURNING`, since a repetition would have hidden a false conflict in them.
