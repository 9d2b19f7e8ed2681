# SELECT INTO ran beyond its first row

Found by an independent model tester.

**How it showed.** `FOR UPDATE SKIP LOCKED` in a function locked the whole queue, and a writing function ran for rows that nobody received.

**Cause.** Nested plans were opened without a limit, and INTO always asked for two rows.

**Fix.** A `RowRequest` states what the caller uses, and the plan is opened as under LIMIT.

**Cost.** None.

**Test.** `routines/nested_results.test`.
