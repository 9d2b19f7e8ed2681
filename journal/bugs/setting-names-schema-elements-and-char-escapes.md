# Setting names, schema elements and "char" escapes differed from PostgreSQL

Found by an independent model tester (clients), with PostgreSQL's regression SQL and Django's tests.

| Symptom | Cause | Fix |
|---|---|---|
| `SET`, `SHOW` and `RESET` of `request.jwt.sub` gave 42601 | The grammar allows two parts | `TokenRewriter` joins the parts after the first |
| `CREATE SCHEMA s CREATE TABLE ...` gave 42601 | The grammar has no schema elements | `UnsupportedSyntax` gives 0A000 |
| `'\377'::"char"` and `'\000'::"char"` gave a backslash | Only the escapes from 1 to 127 were decoded | `\000` is the empty value. An escape above 127 gives 0A000, since values are UTF-8 text |

These differences stay open, each with a test that is expected to fail:

| Difference | Reason |
|---|---|
| `current_schema` skips `pg_catalog` in `search_path` | A fix in the function alone failed: the parsed path, which also resolves names, omits `pg_catalog` |
| `NULL::tasks` gives 42704 instead of 0A000 | Type resolution has no access to tables. Not attempted |
| `coalesce`, `greatest`, `CASE` and `UNION` lose a common type modifier | Not attempted |
| A derived table evaluates the scalar subquery of an unused column | Not attempted |
| Two window queries succeed where PostgreSQL gives 42P08 and 42P10 | Not attempted |

**Cost.** None measured.

**Tests.** `SessionCompatibilityTest`, `ExpressionCompatibilityTest` and `ParameterOrderTest`.
