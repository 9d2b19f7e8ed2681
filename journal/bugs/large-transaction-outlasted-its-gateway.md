# A large transaction outlasted the removal of its gateway

## Symptom

Found by reading the timeouts that a paused gateway meets, and then reproduced. A commit of 4 MB on 256 partitions was still prepared 10 s after its gateway had paused, and so blocked its rows and every schema change. It was not released.

## Cause

Participants wait up to 40 s for the rest of a large commit, and row locks get one more second for each 10,000. For a storage node the heartbeats of replication shorten the first wait, but a gateway sends none. Its removal told no partition.

## Fix

Each node passes a removal to its leaders, which drop that gateway's row locks and recover its prepared transactions. A leader that has inherited a prepared transaction still uses its own timeout, of at most 20 s.

## Test

`GatewayTest.removalRecoversAWideCommit` and `removalEndsTheRowLocksOfALargeTransaction`.
