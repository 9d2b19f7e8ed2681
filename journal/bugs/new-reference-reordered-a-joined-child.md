# A child with a new reference followed its parent in a joined transaction

**Found by** two independent model testers. One predicted it from the code, and the other stopped a subscriber that enforced its keys.

**How it showed.** A cascade deleted a label, and a client reused its key. A comment with that label then got a reference through another foreign key, before the cascade deleted it. The stream sent the label's delete first.

**Cause.** `ReferenceOrder` recorded that a row had gained a reference, but not which. So it took the child for one of the key's new row. It did the same for an update that removed the reference, and for a reference that was added before the key's reuse.

**Fix.** Each added reference records which row had its key at the time, and any other belongs to the key's first row. Its removal precedes that row's delete. An update still stays behind an update of its parent's key, whose ON UPDATE action it may be.

**Cost.** Four more bytes for each key, 16 for each added reference, and 8 for each later change of a row that keeps one.

**Tests.** In `JoinedTransactionTest`: `childWithAnotherNewReferencePrecedesItsParentWhoseKeyWasReused`, `updateThatRemovesAReferencePrecedesItsParentWhoseKeyWasReused`, `newChildPrecedesTheRowThatItReferencedBeforeItsKeyWasReused` and `childThatReferencesTheNewRowOfAReusedKeyFollowsIt`.
