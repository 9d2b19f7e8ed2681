# Open differences from PostgreSQL's regression suite

An independent model tester ran the statements of about 90 files of PostgreSQL 15's regression suite on both servers. A statement that KinDB refused with 0A000 was left out on both.
Apart from row order, error codes, catalogs and documented differences, these remain for valid statements. Their causes are inferred, and no fix was attempted.

| Statement | KinDB | PostgreSQL | Cause |
|---|---|---|---|
| `row_to_json(p) FROM points p (x)` | The key `x` | The table's column name | A whole row takes the names of its scope |
| `'2011-03-27 02:00 MSK'` | 23:00 UTC | 22:00 UTC | A skipped local time takes the earlier offset, also for an abbreviation |
| `(SELECT grouping(a))` in a grouped query | 42803 | A value | `Grouping` binds only the calls of its own query |
| `SELECT a / $1 ... GROUP BY a / n`, where `n` is `$1` of a PL/pgSQL function | 42803 | A value | The two spellings are different parameters |

A fix of the first two would change the results of stored views and expressions, and needs an upgrade step. `ExpressionCompatibilityTest` has an expected failure for each row.

## Wrong guesses

Three filters above a `FULL JOIN`, one with `IN` and a join with a `DISTINCT ON` subquery returned more rows than the installed PostgreSQL. The suite was newer than that server, and KinDB's rows follow from the SQL.
