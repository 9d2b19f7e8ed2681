# A dump failed in a Persian locale

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** The server reported a missing column whose name was a number in Persian digits.
- **Cause:** `LIMIT %d` was formatted in the default locale.
- **Fix:** Every command, including the node, formats in the root locale.
- **Cost:** Progress messages have English digit grouping everywhere.
- **Test:** `DumpTest.dumpsInALocaleWithOtherDigits`.
