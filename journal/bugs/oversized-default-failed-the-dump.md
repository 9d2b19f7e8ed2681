# A large default of 0.2.0 failed the dump

- **Found by:** An independent model tester (values).
- **Symptom:** After an upgrade, a `numeric[]` default with eight numbers such as `1e131071` gave 54000 in `kindb dump`, in `information_schema.columns` and in each insert that used it.
- **Cause:** [Older definitions have the limits of a dump](new-limits-refused-stored-definitions.md), but a default was printed, and converted to its column's type, with those of input.
- **Fix:** An older literal default beyond those limits is printed as stored, marked as outdated in a dump, and converted under the older rules.
- **Cost:** Planning parses an older JSON or `numeric[]` literal default once more. A default that computes a value beyond the limits is still refused, like any such value.
- **Test:** `OutdatedDefinitionTest.defaultBeyondTheLimitsOfInputIsListedAndRestored` failed before the fix. `defaultRoundsATimestampBeyondItsRange` and `defaultComputesJsonBeyondTheNestingLimit` are expected failures.
