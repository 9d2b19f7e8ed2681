# `grouping()` of an enclosing query, aliased whole rows, and MSK

| Symptom | Cause | Fix |
|---|---|---|
| In a view, `(SELECT grouping(p.a) ...)` gave a false 42803 or the subquery's own value; elsewhere 0A000 | The call was always bound in the query that contains it | It is bound at its level, as an aggregate is. The first attempt still gave 42803: the rewrite to grouped rows did not enter a subquery's operands. It does now, which also repairs `f(grouping(a))` for a stored function |
| `row_to_json(p) FROM points p (x)` had the key `x` | A whole row took the alias's names | Only a `record` does. A table, a view and a function of a table's rows keep their type's names |
| `2011-03-27 02:00 MSK` was an hour late | A skipped local time took the offset before the transition | The abbreviation's offset is the one at the resulting instant |

**Tests.** `outer_grouping_and_row_names.test` and `ExpressionCompatibilityTest`.
