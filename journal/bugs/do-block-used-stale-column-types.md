# A DO block used the column types of a stale catalog

Found by an independent model tester.

**How it showed.** On a node that had been paused, `%TYPE` rounded 9.99 to 10.

**Cause.** Declarations read the node's catalog, which no partition had confirmed.

**Fix.** The block confirms the catalog first.

**Cost.** One round trip for each DO.

**Test.** `NestedStatementTest.anonymousBlockOnAStaleNodeDeclaresTheCurrentTypes`.
