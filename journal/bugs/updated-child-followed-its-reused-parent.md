# An updated child followed its parent in a joined transaction

**Symptom.** An independent model tester's random load stopped a subscriber that enforced its foreign keys, in one of five runs. A cascade had deleted a label, a client had reused its key, and another cascade set a column of a comment to NULL before the first one deleted that comment.

**Cause.** `ReferenceOrder` let a deleted child precede the first row of its parent's key only if no earlier change had written that child. It took an updated child for one of the key's new row.

**Fix.** Only a change that adds a reference makes that difference. A [later fix](new-reference-reordered-a-joined-child.md) tells the references of one row apart.

**Cost.** Four bytes for each sorted change.

**Test.** `JoinedTransactionTest.updatedChildPrecedesItsParentWhoseKeyWasReused`.
