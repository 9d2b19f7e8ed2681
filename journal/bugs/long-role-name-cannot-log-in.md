# A role with a long name could not log in

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** A role created with a name of 70 bytes was refused under that name.
- **Cause:** DDL truncates names to 63 bytes, and the startup message did not.
- **Fix:** `StartupHandler` truncates the user and the database.
- **Cost:** None seen.
- **Test:** `StartupProtocolTest.truncatesUserAndDatabaseLikeIdentifiers`.
