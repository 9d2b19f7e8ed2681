# A table's copy ended inside a joined transaction

**Found by** an independent model tester. No release has the bug.

**How it showed.** During a PostgreSQL subscriber's initial copy, a transaction reused the key of a delayed row and inserted into a table that was being copied. The subscriber got that insert twice.

**Cause.** A copy ends with its first commit at or above the position of the main slot, and the subscriber applies every later commit of that slot. While the main slot waits for a cascade, that first commit is the start of the joined transaction, whose own commit is later.

**Fix.** The slot of a copy sends an empty transaction before each other one, so the copy ends before the first change that the main slot has not sent. It is recognized by its name, which also works after its worker restarts, and during an upgrade. Not joining during a copy would have stopped subscribers that enforce foreign keys.

**Cost.** Two more messages for each transaction of such a slot.

**Test.** `StreamOrderTest.tableCopyEndsBeforeAJoinedTransaction`.
