# DROP DATABASE dropped a database that was in use

Found by an independent model tester (operator's tools).

## How it showed

A session on one node used a database. While that node was paused for 3 s, or cut off from the operator's node, `DROP DATABASE` without `FORCE` succeeded.

## Cause

`DatabaseSessions` took a node that did not answer within 1 s for one without sessions.

## Fix

It asks again for 5 s, and then gives 40001 unless every silent node is dead or removed.

## Cost

While a node is down, `DROP DATABASE` needs `WITH (FORCE)` until the dead-node timeout.

## Test

`SchemaChangeTimeoutTest.databaseIsDroppedOnlyByForceWhileANodeIsPaused`.
