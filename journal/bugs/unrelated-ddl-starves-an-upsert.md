# Unrelated DDL starved an upsert

- **Found by:** An independent model tester (core).
- **Symptom:** Beside five DDL statements a second, an upsert below 5,000 ancestors got 40001 after 60 s.
- **Cause:** `BodyAttempt.findConflicts` walked the conflicting row's ancestors with a fixed fence, so every catalog version restarted the walk.
- **Fix:** Its fence advances like that of the other checks. The target table counts as written, so a change of it or of an ancestor table still restarts the statement.
- **Cost:** None.
- **Test:** `LongCheckTest.upsertOutlivesUnrelatedSchemaChanges`.
