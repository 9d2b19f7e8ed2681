# `nextval` beside a set-returning call leaves no gaps

**Found by** a model's review of this journal.

**Symptom.** `SELECT nextval('ids'), unnest(ARRAY[0]) FROM generate_series(1, 3)` gives 1, 2 and 3. PostgreSQL gives 1, 3 and 5. The values are unique and increasing in both.

**Cause.** PostgreSQL evaluates the select list once more at the end of each set, and discards that row. `ProjectSet` expands the sets first, and `Project` evaluates only the rows that exist.

**Fix.** `ProjectSet` evaluates the volatile items after each set, when its consumer asks for the next row. No discarded row passes through the operators above it.
Like PostgreSQL, it does so only if no expression contains a set-returning call, and only for the items on its side of a sort.

**Cost.** One more sequence value for each set.

**Test.** `calls_beside_sets.test`, which also runs on PostgreSQL, and failed before the fix. It replaces an expected failure with its first query.
