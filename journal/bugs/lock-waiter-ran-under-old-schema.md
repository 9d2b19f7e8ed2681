# A DELETE that had waited for a migration's row ran under the schema before it

Found by an independent model tester.

## How it showed

A block updated a workspace, and dropped a key or added a trigger two levels below it. A `DELETE` that waited for the row returned the new value, and still cascaded through the key or skipped the trigger.

## Cause

Row locks end when the rows commit, which is before the publication.

## Fix

That of [the visible rows](rows-visible-before-dropped-key.md). A block that only holds row locks counts too.

## Cost

As there.

## Test

`CommitVisibilityTest.waiterForARowLockHasTheSchema`; `MigrationInterleavingTest`.
