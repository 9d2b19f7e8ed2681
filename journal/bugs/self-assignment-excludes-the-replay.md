# A self-assignment excludes the replay of fills (open)

- **Found by:** An independent model tester (fixes of migrations). Release 0.2.0 has no replay.
- **Symptom:** After `UPDATE t SET b = b` on an added column, a row that was inserted between two fills had only the second.
- **Cause:** `Update.isAssigned` ignores that assignment, so the statement is an ordinary update, and its read discards the fill history.
- **Not attempted:** The same predicate decides which updates are fills at all. Earlier extensions of the replay caused regressions.
- **Test:** `FillReplayTest.writeBetweenTwoFillsReachesBothBeforeASelfAssignment`, an expected failure. It passes with `b + 0`.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
