# `kindb.check` ignored `statement_timeout`

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** A timeout of 200 ms took 8 s.
- **Cause:** `ClusterAuditor` had no cancellation.
- **Fix:** It ends its polls when the statement is cancelled. The nodes cancel their slices 15 s later, as abandoned.
- **Cost:** None seen.
- **Test:** `CheckViewTest.statementTimeoutEndsTheCheck`.
