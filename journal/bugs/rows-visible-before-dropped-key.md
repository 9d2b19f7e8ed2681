# A client that had seen a block's row cascaded through the key that it dropped

Found by an independent model tester.

## How it showed

A block dropped a CASCADE key and queued a workspace for deletion. A worker that polled the queue deleted the workspace with the children that were to outlive it, in 54 of 60 attempts.

## Cause

Rows commit one rollout before their schema. `CommitStage` locked a table for that time only if the block had written it, or the other end of its dropped key.

## Fix

If a block has written or locked anything, every table that it has redefined is locked. Statements also wait before they use a replaced function or view, read a catalog, or fail on a name. See [the design](../design/migration-allowlist.md).

## Cost

Those tables are unavailable for the commit, or for 8 s if the block's node fails then. The design entry has the pauses.

## Test

`CommitVisibilityTest.readerOfTheRowsHasTheSchema`; `MigrationInterleavingTest`.
