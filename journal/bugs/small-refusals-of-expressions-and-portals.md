# Five small refusals of expressions and portals

**Found by** independent model testers, who compared with PostgreSQL 15.

| Symptom | Cause | Fix |
|---|---|---|
| A CHECK or index with over 100 chained operators gave 54001 | Its stored text had parentheses around each operator | A chain of more than 32 operators of one precedence has one pair. Shorter ones keep PostgreSQL's text |
| A scalar subquery in an unused column gave 21000 | Pruning kept every subquery | It keeps only those with an effect |
| A cast to a table's row type gave 42704 | Type names were resolved without the tables | 0A000 |
| `FETCH` and `CLOSE` did not find a portal, nor Execute a cursor | Two name spaces | Each looks in both, and a duplicate gives 42P03 |
| An Execute with a row limit reported the error of a later row | The failure discarded the computed rows | Under a row limit, a filter or projection repeats a failed batch row by row, as below a `LIMIT`. The error follows the buffered rows |

**Limits.** Only queries without effects postpone an error, since they evaluate some rows twice. A `FETCH` from a portal moves only forwards.

**Tests.** `SessionCompatibilityTest`, `ExpressionCompatibilityTest` and `PortalTest`, whose expected failures now pass.
