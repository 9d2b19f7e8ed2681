# A fill livelocked with a transaction that waited for its block

- **Found by:** An independent model tester (histories). Release 0.2.0 has it.
- **Symptom:** A transaction had locked row 2, and its key update of row 1 waited for a migration. The migration's fill and the update were both still blocked after 100 s.
- **Cause:** Only the block ended such waits, after a batch of its fill had waited 2 s for one lock. The update repeats every 250 ms, and then waited for the batch's lock on row 1. The batch was the victim of that deadlock, and its 2 s began again.
- **Fix:** A batch acts for its block, so its lock waits end the schema waits of their blockers too.
- **Rejected:** Declining a batch after a deadlock would move contended rows into the block's bounded buffer.
- **Cost:** The waiter gets its 40P01 sooner, so its own `lock_timeout` has less time to end the wait first.
- **Test:** `FillDeadlockTest`.
