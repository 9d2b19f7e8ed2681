# Rare forms of SQL gave another result, or an error other than 0A000

**Found by** an independent model tester (queries).

**Symptom and cause.** These were independent small mistakes.

| Form | Mistake | Now |
|---|---|---|
| `array[1][0]` | Read as two subscripts, not two dimensions | NULL |
| `LIKE ANY ('{...}')`, `? ANY` | The array took the type of the left operand | It takes the operator's right type |
| `JOIN ... USING` of 1 and 1.00 | Always the left value | The side that needs no conversion |
| `false::name`, base64 of 57 bytes, `5e-324`, `#> '{" 1"}'` | The JDK's format or parser | PostgreSQL's |
| `N'abc'`, `-(-2147483648)` | Not recognized; typed before the second sign | PostgreSQL's result |
| `substring` of three texts | Resolved to the integer overload, because the better one is missing | 0A000 |
| `time AT TIME ZONE`, `FOR n FROM m`, `IN ((SELECT) ORDER BY)`, `row = (SELECT)`, GROUP BY a set-returning call | 42883, 42601 or 42803 | 0A000 |

The manual never listed the forms of the last two rows.

**Cost.** `substring(text, $1, $2)` with two untyped parameters now needs casts, as it does in PostgreSQL.

**Tests.** `sql/compatible/rare_forms.test`, which also runs on PostgreSQL and failed before the fix, and `sql/specific/rare_forms_refused.test`.
