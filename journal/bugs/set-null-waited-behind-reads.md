# SET NULL steps waited behind the reads of clients

**Found by** an independent model tester of stress. While 3,000 clients read rows of 4 MB, clearing 60 references under a composite index took more than 60 s.

**Cause.** The transaction of such a step reserved from `reads`, in order of arrival behind all clients.

**Fix.** It reserves from a class of its own, `cascade_writes`. `cascades` would not do: a batch of steps waits for that class with its locks, and the transaction waits for locks with its memory.

**Cost.** One more class with a sixteenth of the budget.

**Test.** `CascadeProgressTest.setNullTransactionsDoNotWaitForTheMemoryOfReads` holds all of `reads`.
