# A 40001 hid unsupported definitions from the restore's check

- **Found by:** An independent model tester (operator's tools), by reading.
- **Symptom:** The restore changed the database, and then stopped at an unsupported constraint.
- **Cause:** The check ignored a 40001 of `CREATE TABLE`, and then the missing table of the constraint.
- **Fix:** A 40001 repeats the check.
- **Test:** `DumpTest.restoreRepeatsItsCheckAfterASerializationFailure`.
