# A migration's commit failed the open transactions on a table whose default it changed

Found by the model that wrote that fix, by reading.

## How it showed

With the fix of [the visible rows](rows-visible-before-dropped-key.md), an open transaction that had written such a table got 40001 if it ran a statement during the commit. No release has this case; 0.4.0 has it for a table that the block has also written.

## Cause

A locked table's foreign keys are suspended, and `SchemaAdoption` took that for a change of their actions.

## Fix

The transaction waits for the next version instead of adopting that one. So does a new delete that can reach a locked table, which would otherwise fail when the keys resume.

## Cost

Those statements wait for the commit.

## Test

`CommitVisibilityTest.openTransactionSurvivesTheLockOfARedefinedTable` and `deleteThatBeginsDuringTheLockSurvivesThePublication`.
