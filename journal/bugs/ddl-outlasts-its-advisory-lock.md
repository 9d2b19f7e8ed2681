# A schema change took effect after its advisory lock had passed on

Left open by the fix for [commits after a lost lock](commit-after-losing-an-advisory-lock.md), which a model's review had found.

## How it showed

A session took an advisory lock and ran `CREATE INDEX`. Its node restarted. The next holder of the lock saw no valid index, which then appeared.

## Cause

The metadata leader finishes a job without its session, but the lock ended with the session.

## Fix

The holders of a restarted or dead node stay active while the running job comes from that node and no longer needs its session. That also covers a block that fails during `COMMIT`.
A statement confirms its locks again after its wait for the turn.

## Alternatives

Running such DDL as a block would verify the locks in its commit. It would also give every migration tool's non-transactional DDL the limits of a block, and a committed block would still be published up to 8 s after its node had failed. It was not built.

## A delayed request

That left a gap. If the request that starts the job was delayed until the lock had passed on, for example by a pause of 300 s just after the confirmation, the job still ran.

Now a session with advisory locks obtains a random token from the metadata leader, confirms its locks, and sends the token with its job. Asking the leader about a failed holder revokes the token, and a new leader knows none. A rejected statement queues and confirms its locks again.
A node that is declared dead may still run, and can do all three steps between that question and the replacement of its holder. So the next holder asks again afterwards, and returns the lock if a job has started.

A first attempt used the leader's timestamps and a fence for each node. It was abandoned because its request arrived with timestamp 0. The cause was the test, which sent the DDL before the new cluster had activated version 4; it now waits for that. The token replaced the timestamps because it depends on no clock.

The token needs cluster version 4. The second question is not repeated if the partition of the lock fails just then, nor asked for other keys that a full hash bucket evicts.

## Cost

DDL under an advisory lock takes one more request. A failed node's locks last until its schema change ends, whichever of its sessions began it, and while the metadata group is down. Before cluster version 4 the leader does not tell a job's node, so any running job counts, and a block between its decision and its publication does not.

## Test

`AdvisoryLockTest.ddlDoesNotTakeEffectAfterItsLockWasTaken`, `queuedDdlDoesNotStartAfterItsLockWasTaken`, `delayedDdlRequestDoesNotStartAfterItsLockWasTaken`, `ddlStartsAfterAnotherTakeoverHasRevokedItsToken` and `takeoverReturnsTheLockToAHolderThatHasStartedDdl`.
