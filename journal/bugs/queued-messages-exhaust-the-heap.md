# Queued messages of hundreds of sessions exhaust the heap

- **Found by:** An independent model tester (fixes of client input).
- **Symptom:** 800 sessions that each pipelined 20 Binds of 60 kB halted a 512 MB node. Before partial input was limited, 420 did.
- **Cause:** By the code, `InputQueue` holds 256 kB of each session without a reservation.
- **Not attempted:** A smaller queue would shrink the groups of pipelined inserts, and only raise the number of sessions. A fix must pause reading when a node-wide reservation is refused.
- **Test:** `FrontendDecoderTest.limitsQueuedMessagesOfAllConnectionsToTheBudget`, an expected failure.

**Resolved after 0.3.0.** Queued messages now count toward their connection, and read-ahead shrinks when memory is short. See [memory accounts](../design/memory-accounts.md).
