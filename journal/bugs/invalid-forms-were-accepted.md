# Invalid forms were accepted, and two edge values differed

**Found by** the expression and precedence fuzzers of an independent model tester (queries). The first three were first only documented.

| Form | Cause | Now |
|---|---|---|
| base64 without padding | The JDK's decoder accepts it | 22023 |
| Comparisons, `@>`, `<@` and `&&` of arrays of different types | They got a common type, like a concatenation | 42883, also for an `ALTER COLUMN TYPE` that would leave such a CHECK or index |
| `a IS DISTINCT FROM b IS NULL`; `= ANY` in the lower bound of `BETWEEN` | The grammar accepts them | 42601 |
| `' 1'::json #> '{}'` lost the leading space | The document was trimmed | PostgreSQL's text |
| Comparing a `timestamptz` with one of the last timestamps gave 22008 west of Greenwich | Only a date's cast could overflow in a comparison | It sorts before infinity |

Expressions that 0.2.0 stored keep its rules.

**Cost.** Queries with the invalid forms now fail, as in PostgreSQL. The upgrade also rebuilds indexes that decode base64 or have an empty path.

**Tests.** `invalid_forms.test` and `empty_paths_and_last_timestamps.test`, which also run on PostgreSQL and failed before the fix.
