# New limits refused definitions of 0.2.0

- **Found by:** A model, while it checked whether new syntax errors affect stored definitions. They do not, because the catalog stores each operation in parentheses.
- **Symptom:** After an upgrade, a node halted at every start if an index predicate had an array or `jsonb` literal with eight numbers such as `1e131071`. A CHECK with such a literal, or with 40 such numbers, failed every write.
- **Cause:** The limits on digits, on exponents and on copies of an `IN` operand also applied to the older expression rules. The test for outdated indexes compiles each, and its error was fatal.
- **Fix:** Older definitions are bound without the last two limits, and their literals have the limits of a dump. An older index that still does not compile counts as outdated, so only its writers get the error.
- **Cost:** A definition with a literal of more than 33 million digits stays refused, and must be dropped.
- **Test:** `OutdatedDefinitionTest` failed before the fix. The halt was reproduced only on real processes, with data of 0.2.0.
