# An upgrade rebuilt an index with a pattern that it refuses

- **Found by:** A model, while it wrote to upgraded tables of 0.2.0.
- **Symptom:** After an upgrade, each insert into an empty table gave 2201B if an index had a pattern such as `\Qa\E`.
- **Cause:** A pattern is compiled when a row reaches it. Without such a row, the rebuild under the current rules succeeded.
- **Fix:** The rebuild first compiles the constant patterns. If one fails, the index keeps the older rules, as it does if a row fails.
- **Cost:** None. Patterns under `ANY`, and those computed from a row, needed [another fix](rebuilt-index-had-an-invalid-array-pattern.md).
- **Test:** `OutdatedDefinitionTest` failed before the fix.
