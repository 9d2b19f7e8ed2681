# Small differences of functions

Found by an independent model tester.

**How it showed.** A SELECT with a write in WITH gave P0003 under INTO. A record's fields lost their modifiers, and `%TYPE` its domain. ROW_COUNT after EXECUTE INTO was one batch. A variable in CREATE TABLE AS gave 42703, and a row type with a schema gave 3F000 or another table.

**Cause.** Each took a simpler form of its source: the command, the column's type, the first batch or the bare name.

**Fix.** Each now has PostgreSQL's result, except that the variable gives 0A000.

**Cost.** An assignment to a domain's variable binds its checks.

**Test.** `routines/nested_results.test` and `routine_limits.test`.
