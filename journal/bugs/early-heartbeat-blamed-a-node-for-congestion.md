# An early heartbeat blamed a node for the congestion of all links

Found when unrelated changes shifted the trace of `BusyClusterHealthTest.queueingOnAllLinksDegradesNoNode`. With a delay of 150 to
250 ms on every link, one node reported "slow or lossy links", and so gave up its leaderships for 15 s.

The first guess was a regression. A sweep of the seed refuted it: 0.4.0 fails 44 of 200 seeds, and the test's one seed had been lucky.

## Cause

A late tick counts against a node unless the peer's next heartbeat reports congestion. That heartbeat is delayed too, so it could
have been sent before the peer noticed anything.

## Fix

A heartbeat rules out congestion only for the ticks up to the one that it echoes. Later ones stay pending. All 200 seeds pass.

## Cost

A bad link is detected later. An independent model tester measured the simulated time over 8 seeds:

| Fault | Before | After |
|---|---|---|
| 50% retransmission | 1.3 to 2.1 s | 1.4 to 4.0 s |
| 20% retransmission | 1.2 to 3.1 s | 1.7 to 2.9 s |
| 5% retransmission | The same on most seeds | One went from 12 to 32 s |
| A distance of 300 ms | 1.4 s | About 2.1 s |

## Test

The same test, now with 20 offsets between the start of the delay and the heartbeats.
