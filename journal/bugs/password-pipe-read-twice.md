# A dump could not read its password from a pipe

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** "/dev/fd/63 is empty".
- **Cause:** The file was read for each connection.
- **Fix:** `CredentialOptions` reads it once.
- **Cost:** None seen.
- **Test:** `DumpTest.readsPasswordFromAPipe`.
