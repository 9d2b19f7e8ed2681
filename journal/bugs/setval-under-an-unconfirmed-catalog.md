# setval took effect under an unconfirmed catalog

Found by an independent model tester (clients, and schema changes). On a node that had missed DDL, a revoked role's `setval` gave
42501 but set the sequence back, and after a rename it set both the old and the new sequence.

## Cause

The call acted at once, and the version was confirmed only after the statement's body.

## Fix

A plan with `setval`, a signal or an advisory unlock confirms the version before it starts. From cluster version 4 on, the
request of `nextval` is itself tested against the fence, so it needs no further round.

Cost: none: the confirmation has only moved.

## Test

`StaleCatalogTest.statementsHaveTheResultsOfACurrentNode` runs each kind of statement on a node that has missed one of five changes, in
both protocols, and compares the outcomes and the data with those of a current node. 11 of its 15 cases failed before the fixes.
