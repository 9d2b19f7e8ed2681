# A large default with a cast failed catalog queries

- **Found by:** An independent model tester (stores).
- **Symptom:** After an upgrade, a `text` default of eight numbers such as `1e131071`, cast to `jsonb`, gave 54000 in `information_schema.columns` and `pg_attrdef`.
- **Cause:** The [test for an oversized default](oversized-default-failed-the-dump.md) parsed the literal as the column's type, and the formatter as the cast's.
- **Fix:** The formatter prints the stored text whenever its own conversion exceeds a limit.
- **Cost:** None.
- **Remainder:** An insert still gets 54000 if it converts such a `numeric[]` default to `text[]`, like any default that computes a value beyond the limits. Binding that conversion under the older rules was tried, but an array cast counts its digits under both.
- **Test:** `OutdatedDefinitionTest.oversizedDefaultOfAnotherTypeIsListedAndRestored` failed before the fix. `defaultConvertsAnArrayBeyondTheDigitLimit` is an expected failure.
