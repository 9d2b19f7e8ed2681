# A delayed row kept a dangling reference

**Found by** the simulator: scenario `BACKUP`, seed 7301564. No release has the bug.

**How it showed.** At a commit of the stream, a row referenced a parent that had never existed.

**Cause.** A block gave the row that reference under a deferred key, and then deleted the row, so no check failed. The stream sent the write, and delayed the delete.

**Fix.** A row that its deleting transaction has given a deferrable reference is released at once. If it has children, the stream joins its cascade.

**Cost.** The stream waits for such a cascade even if the reference was valid, since the log does not show that.

**Test.** `StreamOrderTest.danglingDeferredReferenceOfADelayedRowEndsWithItsTransaction`.
