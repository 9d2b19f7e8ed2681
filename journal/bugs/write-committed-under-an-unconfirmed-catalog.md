# COPY committed under an unconfirmed catalog

Found by an independent model tester (clients). A node that had missed DDL committed the COPY of a revoked role, and wrote to
`public.tasks` although `tenant.tasks` came first on the search path. Another tester showed the same for an INSERT with an
advisory lock call.

## Cause

Such a statement gave up its retries before any partition had confirmed its catalog. When the commit was refused, its writes moved
to the new version without a new privilege check or name lookup.

## Fix

`RowAccess.disableRetry` confirms the version first, so only a statement that began before the DDL was acknowledged can outlast
it. Acquiring an advisory lock no longer disables retries.

Cost: one request before each COPY, and before the first advisory lock call of a statement that has not read.

## Test

`StaleCatalogTest.statementsHaveTheResultsOfACurrentNode` runs each kind of statement on a node that has missed one of five changes, in
both protocols, and compares the outcomes and the data with those of a current node. 11 of its 15 cases failed before the fixes.
