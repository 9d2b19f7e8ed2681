# A delayed commit took effect after its advisory lock had passed on

Found by an independent model tester (recorded histories). Release 0.2.0 has it. It is a remainder of [commits after a lost lock](commit-after-losing-an-advisory-lock.md).

## How it showed

A session counted bookings under an advisory lock and sent an insert, which a proxy delayed for 4 s. Its node restarted. The next holder also counted none and inserted one, and then the first insert committed.
The simulator showed the same for a lock that was released after a commit had ended with 40003, while the partitions were overloaded.

## Cause

A commit verifies the key stamp of its lock's row. Only the replacement of a dead node's holder changed that stamp.

## Fix

A loop reports whether a holder that it no longer knows is from an earlier run, and the next holder then changes the stamp. A lock that is released after an unknown outcome is treated as one of an earlier run.
Changing the stamp at every acquisition was rejected: it would abort the commits of all other keys in the hash bucket, and wait for the previous commit's resolution.

## Cost

One more request to the metadata leader after a restart. A lock that was released after 40003 stayed stored, which [was a bug](released-advisory-lock-was-held-again.md). The fix needs cluster version 4.

## Test

`AdvisoryLockTest.delayedCommitOfARestartedNodeDoesNotFollowTheNextHolder` and `commitWithAnUnknownOutcomeDoesNotFollowTheNextHolder`.
