# Unrelated DDL starves an upsert (open)

- **Found by:** An independent model tester (core).
- **Symptom:** Beside five DDL statements a second, an upsert below 5,000 ancestors gets 40001 after 60 s.
- **Cause:** `BodyAttempt.findConflicts` uses a fixed fence, so every catalog version restarts the walk. This is inferred from the code, and no fix was attempted.
- **Test:** None.
