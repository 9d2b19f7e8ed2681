# Chained BETWEEN, LIKE and IN predicates were accepted

- **Found by:** A model that compared syntax errors with PostgreSQL.
- **Symptom:** `a BETWEEN b AND c IN (...)`, and `IS UNKNOWN` in a lower bound, returned a result. PostgreSQL gives 42601.
- **Cause:** The grammar orders these operators, which PostgreSQL makes nonassociative. The converter checked only the left operand, and missed the forms with `NOT`.
- **Fix:** It checks both operands and the lower bound. Stored definitions have parentheses, so they are not affected.
- **Tests:** `BetweenSyntaxTest` failed before the fix. `chained_predicates.test` also runs on PostgreSQL.
