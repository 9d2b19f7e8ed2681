# An upgrade rebuilt an index with an invalid pattern under ANY

- **Found by:** An independent model tester (values).
- **Symptom:** After an upgrade, inserts into an empty table gave 2201B if an index had `s ~ ANY (ARRAY['\Q1\E'])` or `s ~ ('\Q' || s || '\E')`.
- **Cause:** The [check before a rebuild](rebuilt-index-had-an-invalid-pattern.md) compiled only direct constant operands.
- **Fix:** It also compiles the constant elements under `ANY` and `ALL`, and the literals of a computed pattern that end in `\Q`.
- **Rejected:** Keeping the older rules for every computed pattern would leave valid indexes unreadable.
- **Cost:** None. Any other pattern that is computed from a row is tested only by the existing rows.
- **Test:** Four conditions of `OutdatedDefinitionTest.bindsUnderTheOlderRules`. `indexWithAComputedPatternKeepsTheOlderRules` is an expected failure.
