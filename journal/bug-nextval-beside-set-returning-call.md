# `nextval` beside a set-returning call leaves no gaps

**Found by** a model's review of this journal.

**Symptom.** `SELECT nextval('ids'), unnest(ARRAY[0]) FROM generate_series(1, 3)` gives 1, 2 and 3. PostgreSQL gives 1, 3 and 5. The values are unique and increasing in both.

**Cause.** PostgreSQL evaluates the select list once more at the end of each set, and discards that row. `ProjectSet` expands the sets first, and `Project` evaluates only the rows that exist.

**Still open.** A fix needs a discarded row after each set, which passes through the projection but no sort or limit, and evaluates only the values without a set-returning call. It was not tried.

**Test.** `SetReturningCallTest.nextvalSkipsAValueAfterEachSet`, an expected failure.
