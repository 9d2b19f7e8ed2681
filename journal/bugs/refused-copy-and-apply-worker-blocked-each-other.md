# A refused table copy and a failing apply worker blocked each other

**Found by** an independent model tester, on three nodes with a PostgreSQL subscriber that enforced a foreign key. No release has the bug.

**How it showed.** A table's worker restarted while it caught up within a joined transaction. The apply worker had applied that transaction, and failed at the next one, whose parent row was in the copied table. Both then retried for the 30 s of the test, in two runs of two. On one node they recovered after 36 errors, and without a joined transaction after one.

**Cause.** The copy is [refused until the main slot confirms the range](joined-transaction-repeats-a-catch-up.md). Each new apply worker reported its flushed LSN once, in reply to the first keepalive, and then failed. `SlotReader` limits a report to what it has decoded, which was nothing at that time.

**Fix.** The reader keeps a report up to the connection's start LSN, and applies it again whenever it stores its position. That equals a consumer that repeats its report.

**Cost.** None measured.

**Test.** `JoinedTransactionTest.earlyConfirmationOfTheStartLsnCountsOnceItIsDecoded`.
