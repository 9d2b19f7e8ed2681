# A large prepared transaction was recovered after 100 s

**Found by** an independent model tester (stress).

**Symptom.** After all nodes were killed during a commit of 3,900,000 writes, the table was unreadable and DDL waited for 92 to 103 s.

**Cause.** Recovery aborts a commit whose votes are incomplete, so it waited 1 ms for every 40 writes, without a limit.

**Fix.** It waits at most 40 s, and at most 20 s after a change of leader or a failed recovery.

**Cost.** A running commit that needs longer than that to collect its votes is aborted.

**Test.** `CommitProtocolTest.largeTransactionOfASilentGatewayIsRecoveredWithin60Seconds`.
