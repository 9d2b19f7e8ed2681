# A restart inside a joined transaction lost changes

**Found by** a model, while it read `TransactionJoiner`. No release has the bug.

**Cause.** Debezium restarts from the LSN of its last change. The reader dropped the transactions below that LSN before it joined them, although a joined transaction sends its first write last.

**Fix.** The reader joins first, and drops a joined transaction only if its commit is below the LSN.

**Cost.** A restarted reader joins the unconfirmed transactions again.

**Test.** `StreamOrderTest.restartFromAnyChangeOfAJoinedTransactionSendsAllOfIt`.
