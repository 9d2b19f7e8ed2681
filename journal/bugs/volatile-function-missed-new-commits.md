# A volatile function missed new commits

Found by an independent model tester's review of the known differences.

**How it showed.** A polling loop in a function never saw another session's commit.

**Cause.** A function that only reads shared its query's snapshot.

**Fix.** Each of its queries is a statement with its own snapshot: in the open block, or else a transaction of its own. So the calling query can still stream, and be a cursor.

**Cost.** A function that scans takes 1.2 to 1.9 times as long. `journal/design/ordered-rows-and-nested-statements.md` has the figures.

**Test.** `NestedStatementTest.volatileFunctionSeesNewCommits`.
