# A stored array beyond the digit limit cannot be printed (open)

- **Found by:** An independent model tester (fixes of SQL). It is a regression from 0.2.0.
- **Symptom:** `SELECT *` gave 54000 for a `numeric[]` of eight `1e131071` that 0.2.0 had stored. Dump and restore work.
- **Cause:** The limit that bounds printing on an event loop also applies to stored values.
- **Not attempted:** Lifting the limit would bring the unbounded printing back.
- **Test:** `OutdatedDefinitionTest.storedArrayBeyondTheDigitLimitIsPrinted`, an expected failure.
