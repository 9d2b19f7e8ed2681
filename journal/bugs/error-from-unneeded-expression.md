# Expressions that no result needs raised errors

**Found by** an independent model tester (queries).

**Symptom.** `EXISTS (SELECT 1 FROM tasks WHERE kind = 'task' AND tasks.id = target::int)` gave 22P02 for an outer row of another kind. The select list of EXISTS, and
a filter on rows beyond LIMIT, gave 22012.

**Cause.** The lookup key was computed before any condition. EXISTS kept its select list. A filter evaluated a whole batch.

**Fix.** Conditions that read only outer columns run first, in `OneTimeFilter`. EXISTS drops its select list. Under a limit, a batch that raises a data exception is
filtered again row by row, so the error appears only if its row is reached. That second pass is the only cost.

**What failed.** An independent model tester (fixes of SQL) broke the first version twice. A condition that ran first raised its own error, although an inner condition guarded it; the early
test now only skips work. And EXISTS dropped a `nextval` of a FROM subquery; keeping every list with an effect was wrong too, as another tester showed. A plain query over tables now loses its list, and any other query only a list without effects.

**Test.** `sql/compatible/unneeded_expressions.test`, which also runs on PostgreSQL. It failed before the fix.
