# A deadlock of a fill and queued DDL is not detected (open)

- **Found by:** An independent model tester (fixes of migrations).
- **Symptom:** A fill waited for a row whose holder waited to run DDL, until that DDL got 55P03.
- **Cause:** By the code, a block ends the schema waits of writes, but not a wait in the queue of schema changes.
- **Not attempted:** The timeout of the DDL ends the cycle.
- **Test:** `FillReplayTest.deadlockBetweenFillAndQueuedDdlIsDetected`, an expected failure.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
