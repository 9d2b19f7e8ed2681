# Five small differences of casts, definitions and grouping

**Found by** independent model testers of drivers, writes and the planner.

| Symptom | Cause | Fix |
|---|---|---|
| A negative `bigint` wrapped into an `oid` | The cast applied the rule of `integer` | It gives 22003 |
| A trigger's argument `007` stayed `007` | It was stored as written | A 32-bit integer is stored as its value |
| `RETURNS tasks.code%TYPE` gave a false 3F000 | Only parameters refused `%TYPE` | Results refuse it too, with 0A000 |
| `to_date` accepted a `TZM` above 59 | Only `to_timestamp` checked the offset | Both check it |
| Two aliases of one column in different grouping sets were one key | `Grouping` identifies a key by its value | Naming the second alias gives 0A000 |

**Test.** `object_references.test`, `rare_forms_refused.test` and `date_templates.test`.
