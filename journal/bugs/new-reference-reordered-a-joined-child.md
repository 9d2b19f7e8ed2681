# A child with a new reference follows its parent in a joined transaction

**Open.** One independent model tester predicted it from the code, and another reproduced it with a subscriber that enforces its keys.

## Cause

Inferred: `ReferenceOrder` records that a row has gained a reference, but not through which foreign key. So it takes the child for one of the new row that reuses its deleted parent's key.

## Test

`JoinedTransactionTest.childWithAnotherNewReferencePrecedesItsParentWhoseKeyWasReused` is expected to fail.
