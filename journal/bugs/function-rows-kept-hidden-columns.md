# A function's rows had more values than its query has columns

Found by an independent model tester.

**How it showed.** `SELECT id, title FROM t` in a function gave 42804 or XX000. So did working functions after an ADD COLUMN, even an uncommitted one.

**Cause.** Operators may emit surplus values, which only the protocol layer cut off.

**Fix.** `RoutineHost.runPlan` copies each kept row to the result's width.

**Cost.** One copy for each row.

**Test.** `routines/nested_results.test`.
