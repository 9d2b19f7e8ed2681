# `kindb dump --file` left a partial file, and did not sync its rename

- **Found by:** An independent model tester (operator's tools), by reading.
- **Symptom:** After SIGTERM the `.partial` file stayed. A power loss after exit status 0 could undo the rename.
- **Cause:** Only a `finally` block deleted the file, and only the file was synced.
- **Fix:** The JVM deletes it at its shutdown, and the dump syncs the directory.
- **Test:** `DumpTest.removesItsPartialFileAfterSigterm`. The sync has no test.
