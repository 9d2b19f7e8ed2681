# Expressions: binding, evaluation and agreement with PostgreSQL

## Problem

Clients depend on PostgreSQL's result types, scales, text forms and SQLSTATEs, and drivers depend on its inference of
parameter types. The planner must also recognize `column = value` through type differences, and plans are shared by
sessions, so a bound expression may hold no session state.

## Decisions

- **An interpreted tree of records.** The main job's predicates are key comparisons that the planner turns into lookups,
  so code generation was not built or measured. Record equality matches GROUP BY expressions for free.
- **One `long` for all integer widths, and no cast between types that share an order.** `int_column = $1::bigint` stays a
  bare column against a parameter, and the key bytes agree.
- **PostgreSQL's overload resolution, not a table of special cases.** It explains the oddities: `round(5)` is a double,
  and `1.1::real = 1.1` is false.
- **Folding and time zones.** A `timestamptz` literal is parsed in two zones and folded only if the results agree.
- **RE2/J, not `java.util.regex`.** A backtracking match would block an event loop that also runs Raft groups. The price
  is back references and lookaround.

## Checks against PostgreSQL 15

A corpus of 423 edge cases, with results recorded from PostgreSQL, is a unit test. All agreed on the first run, so it
found nothing: it came from the same knowledge as the code.

A throwaway generator then sent 20,000 distinct random expressions to both servers. 3,854 gave equal values, and 104
differed:

| Count | Difference | Action |
|--:|---|---|
| 83 | PostgreSQL rejects a call, nearly always as ambiguous or untyped, where KinDB has fewer overloads or laxer polymorphism | Documented |
| 16 | KinDB answers 0A000 (numeric NaN, fractional numeric powers, nested arrays) | Documented |
| 3 | `bytea LIKE` gave 42883 | Now 0A000 |
| 2 | `StrictMath.pow` differed from the C library in the last digit | Changed to `Math.pow` |

## Faults found by using it

- A `jsonb` primary key accepted both `1` and `1.0`. The key was the normalized text, which keeps a number's scale. Keys
  now drop trailing fraction zeros. Their order is still not `jsonb`'s, so the planner uses no `jsonb` key for ranges.
- `a = ANY (array)` searched linearly. With 30,000 rows and 30,000 elements it took 6.2 s, where `NOT IN (subquery)` took
  0.14 s (one run each, on a busy machine). Lists of 32 or more are now hashed once per statement. The set cannot live in
  the plan, because the candidates are usually parameters.
  The same query then took 0.29 s and 0.15 s in two runs.
