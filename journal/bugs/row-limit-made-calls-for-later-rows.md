# An Execute with a row limit ran `nextval` and `set_config` for later rows

- **Found by:** An independent model tester (clients and SQL).
- **Symptom:** After one row of three, `currval` and the setting had the values of the third.
- **Cause:** Only [advisory lock calls](row-limit-took-all-advisory-locks.md) waited for the client's demand, and a plan did not record `set_config`.
- **Fix:** Under a row limit, a query with any such call evaluates it one row at a time and pauses at the limit. `set_config` also waits for the first Execute.
- **Cost:** The sequence requests of such a portal no longer overlap, and it pins its snapshot when it pauses. Not measured.
- **Tests:** `PortalTest.rowLimitDrawsOnlyTheSequenceValuesOfReturnedRows`, `rowLimitAppliesOnlyTheSettingsOfReturnedRows`, `resumedPortalMakesItsRemainingCallsInOrder` and `callsOfAPortalThatSyncClosesTakeEffect` failed before the fix.
