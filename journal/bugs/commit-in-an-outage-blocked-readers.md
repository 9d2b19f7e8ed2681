# A block's commit during an outage blocked the readers of healthy partitions

Found by an independent model tester, before any release had it.

## How it showed

A block added a column, dropped its default and wrote a version row. A partition then lost its replicas, and the block sent `COMMIT`.
Until that partition returned, no row of the table could be read on any partition, and neither could `pg_class`. On 0.4.0 both stayed readable.

## Cause

The commit's first version locks the redefined tables and the catalogs, and its rollout needs every partition. A version without changes preceded it only if the block had published nothing.
An earlier rollout of the block proves nothing about the time of its commit.

## Fix

Every commit for which statements may wait first publishes that version. A partition that fails during the commit's own rollouts still has the old effect.

## Cost

One more rollout in the commit of a block that has published an addition, and has written or locked something. Writers of a table that it has locked wait that much longer.

## Test

`CommitVisibilityTest.commitThatWaitsForAPartitionLocksNothing`.
