# Parameters were converted by an outdated column type

Found by an independent model tester (clients). A node that had missed `ALTER COLUMN zip TYPE text` stored the untyped parameter
`'00501'` as `'501'`.

## Cause

Parse inferred the parameter types from the node's unconfirmed catalog. When a partition refused that version, the statement was
planned again with the same types and added casts.

## Fix

Parse confirms the catalog for a named statement. The unnamed statement gives 40001 if a confirmed plan infers other types, and so
does a Bind whose value is invalid for an outdated type. Confirming every Parse was not chosen: drivers that use the unnamed
statement would pay for it in each query.

Cost: one request for each Parse of a named statement that reads the catalog.

## Test

`StaleCatalogTest.statementsHaveTheResultsOfACurrentNode` runs each kind of statement on a node that has missed one of five changes, in
both protocols, and compares the outcomes and the data with those of a current node. 11 of its 15 cases failed before the fixes.
