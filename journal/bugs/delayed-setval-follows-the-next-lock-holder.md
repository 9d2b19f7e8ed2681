# A delayed setval followed the next holder of its advisory lock

- **Found by:** An independent model tester (fixes of advisory locks). Release 0.2.0 has it.
- **Symptom:** A proxy delayed `setval('s', 100)` for 13 s, and its session got 40003 and disconnected. The next holder of its lock got 101 from `nextval` twice.
- **Cause:** The request carried no condition on the lock. Only another `setval` superseded its generation. So the `setval` of a restarted or dead node could also follow the next holder.
- **Fix:** A session with advisory locks first locks the sequence in its leader's memory, then confirms its advisory locks, and sends the value with the sequence lock's token. Reads and allocations wait for that lock, and the token is refused once it has ended. So a write that takes effect is ordered at the confirmation.
- **Alternatives, not built:** A condition on the counter's old value would let `nextval` starve a `setval`, and would miss a read. Ending the generation before the release needs the holder's node to survive. Recording the sequence in the lock's row costs a commit for each call and key.
- **Cost:** Such a `setval` takes one more read for each held key. The sequence's other calls wait for two round trips, or 250 ms to 4 s if the node fails. The call gives 40001 if the round trips take over 4 s. It adds two requests to the protocol, and needs cluster version 4.
- **Test:** `AdvisoryLockTest.setvalWithAnUnknownOutcomeDoesNotFollowTheNextHolder`, `delayedSetvalOfARestartedNodeDoesNotFollowTheNextHolder`, `runningStatementDoesNotSetASequenceAfterItsLockWasTaken`, and `SequenceLockTest`.

The tester of this fix measured a further cost: if the advisory lock's partition loses its quorum during the confirmation, the sequence's other calls on that event loop wait 9.7 s.
