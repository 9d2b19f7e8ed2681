# A subscriber could apply a joined transaction twice

**Found by** a model's review of the previous fix, and known in 0.5.0.

**Cause.** A table's copy must not end within a transaction that its subscription's main slot sends joined. No message names that slot. To save time, the check read only the slots that
were in use, and the most advanced one. A main slot that had just disconnected was neither.

**Options.**

| Option | Verdict |
|---|---|
| Delete joined transactions and temporary keys, about 2,200 lines, and send commit order | Rejected. 0.5.0 documents that foreign keys hold at every commit, and a consumer that enforces them would stop. Users would gain only this fix |
| Send commit order to PostgreSQL subscribers only | Rejected. The protocol does not identify one, it can enforce keys too, and all the code would stay |
| Read every slot of the database that has not confirmed the LSN | Chosen. It deletes the guess |

**Cost.** An abandoned slot's backlog is read at the start of each table's copy; not measured. The manual already says to drop such a slot.

**Test.** `JoinedTransactionTest.tableCopyDoesNotResumeWithinAJoinedTransactionOfADisconnectedSlot` was an expected failure.
