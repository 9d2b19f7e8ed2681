# A stale index entry refused a swap

**Found by** an independent model tester. No release has the bug.

**How it showed.** Beside a client that inserted and deleted rows under the free parents, over 90% of the swaps of a unique NOT NULL reference got 0A000.

**Cause.** `TemporaryRows` took any index entry for a stored key, although the entry of a deleted row stays for about 300 ms.

**Fix.** It confirms the entries at their rows, as `UniqueCheck` does, and its condition ignores the stale ones.

**Cost.** One more read for each candidate key that has an entry.

**Test.** `StreamEventTest.temporaryKeyCanBeThatOfARowWhichWasJustDeleted`.
