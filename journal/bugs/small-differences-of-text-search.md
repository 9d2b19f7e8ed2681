# Three small differences of text search (open)

**Found by** an independent model tester of the planner. Each has an expected failure in `ExpressionCompatibilityTest`. None was attempted.

| Symptom | Cause | What a fix needs |
|---|---|---|
| `'rat'::tsquery = 'rat:*D'` is false | Queries are compared by their text. PostgreSQL ignores weights and prefix flags | The text is also the stored key, so indexes on `tsquery` columns need a conversion |
| `a@b.com_a@b.com` gives other lexemes | `AddressScanner` reads the first host as the second address's local part | Stored GIN entries derive from the old lexemes, so they need a conversion too |
| `ts_rank` differs if a query has a lexeme with and without `:*` | One of the two counts. Probably PostgreSQL's unstable sort selects it | The same order of equal elements |
