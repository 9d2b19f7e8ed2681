# Open differences from PostgreSQL's regression suite

An independent model tester ran the statements of about 90 files of PostgreSQL 15's regression suite on both servers. A statement that KinDB refused with 0A000 was left out on both.
Apart from row order, error codes, catalogs and documented differences, it found these for valid statements. `ExpressionCompatibilityTest` has an expected failure for each that remains.

| Statement | KinDB, when found | PostgreSQL | Now |
|---|---|---|---|
| `SELECT a / $1 ... GROUP BY a / n`, where `n` is `$1` of a function | 42803 | A value | Fixed |
| `(SELECT grouping(a))` in a grouped query | 42803 | A value | 0A000; open in views |
| `row_to_json(p) FROM points p (x)` | The key `x` | The table's column name | Open |
| `'2011-03-27 02:00 MSK'` | 23:00 UTC | 22:00 UTC | Open |

## Two names of one variable

`EmbeddedStatement` gave each spelling its own parameter, so the expressions differed. Now all names of a variable share one: `$1`, `n`, `function.n` and an `ALIAS FOR`.
That also covers `DISTINCT` with `ORDER BY`, and SQL functions. Programs are cached by function id and body, without the parameters' names, so a cached plan checks that its names are still aliases.
The cost is one more lookup for each additional spelling in an execution. `routines/variable_aliases.test` shows it.

## `grouping` of an enclosing query

The call belongs to the query whose columns it reads, and KinDB bound it in the subquery. The comparison found a wrong answer with the same cause:
`(SELECT grouping(t.a) FROM u GROUP BY t.a)` was 0 in the total row of an enclosing `ROLLUP (a)`, where PostgreSQL has 1.

Passing the call outward, as for an aggregate, is not enough: `Grouping` replaces the calls in an expression, and a subquery's arguments are in the slot table, outside it.
So `CallBinder` refuses the form with 0A000 (`groupingOfAnEnclosingQueryIsRefused`). Release 0.4.0 stores the second form in a view, and such a view and its dump must keep working, so the queries of definitions bind as before.
The first version exempted only the normalization of a view, but `CREATE VIEW` binds its query several times (`viewWithGroupingOfAnEnclosingQueryStaysValid`).

## The whole row under an alias

No code was changed, because each local fix changes a stored view. These views were created on release 0.4.0, for `t (a, b)` with the row `(1, 2)`:

| View | Release 0.4.0 | PostgreSQL |
|---|---|---|
| `SELECT (q).x FROM (SELECT p q FROM t p (x)) s` | 1 | Column not found |
| `SELECT (q).a FROM (SELECT p q FROM t p (b, a)) s` | 2 | 1 |

With the table's names, the first would become unreadable and the second would change its value. A fix outside views alone would make a view differ from its own query.
It also needs a second rule, because PostgreSQL resolves `(p).x` by the alias's names. A refusal would hit that form too, which is right today. A full fix needs an upgrade step that rewrites such views.

## `MSK` in the skipped hour

`TimeZones.convertToInstant` takes the offset before the transition. PostgreSQL takes the one that the abbreviation has after it. `VET` in 2007 and 2016 and `YEKT` in 2011 agree with PostgreSQL at their transitions.

No code was changed. The conversion is immutable, and release 0.4.0 accepts `l AT TIME ZONE 'MSK'` in an index and in a generated column, where it stored 23:00 UTC.
A corrected conversion would compute other keys than those of the stored entries, and a refusal would make those rows impossible to change.
Correcting only text input changes views, which store the literal with its `MSK`. A fix needs an upgrade step that recomputes those values.

## Wrong guesses

Three filters above a `FULL JOIN`, one with `IN` and a join with a `DISTINCT ON` subquery returned more rows than the installed PostgreSQL. The suite was newer than that server, and KinDB's rows follow from the SQL.
