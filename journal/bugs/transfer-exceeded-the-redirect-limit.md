# A leadership transfer exceeded the limit on redirects

Found when unrelated changes shifted the trace of `LeaderChangeTest.requestsFollowTransfersWithoutSearchingForTheLeader`. 0.4.0 fails it
for 7 of 20 seeds. The cost was one round of pings, and no error.

## Cause

The old leader names the target as soon as a transfer begins. A target whose log is still syncing names the old leader, which holds
the request until the election and names the target again. That is three redirects, and the limit was two.

## Fix

The limit is three. The test passes for 30 of 30 seeds.
