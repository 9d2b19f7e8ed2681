# A schema change took effect after its advisory lock had passed on

Left open by the fix for [commits after a lost lock](bug-commit-after-losing-an-advisory-lock.md), which a model's review had found.

## How it showed

A session took an advisory lock and ran `CREATE INDEX`. Its node restarted. The next holder of the lock saw no valid index, which then appeared.

## Cause

The metadata leader finishes a job without its session, but the lock ended with the session.

## Fix

The holders of a restarted or dead node stay active while the running job comes from that node and no longer needs its session. That also covers a block that fails during `COMMIT`.
A statement confirms its locks again after its wait for the turn.

## Alternatives

Running such DDL as a block would verify the locks in its commit. It would also give every migration tool's non-transactional DDL the limits of a block, and a committed block would still be published up to 8 s after its node had failed. It was not built.

## Still open

The metadata group does not verify the locks. If the request that starts the job is delayed until the lock has passed on, for example by a pause of 300 s just after the confirmation, the job runs.

In a failed attempt, `StartJob` carried a leader's timestamp from before the confirmation, and a takeover made the leader reject that node's earlier timestamps. The request arrived with timestamp 0, for an unconfirmed reason.

## Cost

A failed node's locks last until its schema change ends, whichever of its sessions began it, and while the metadata group is down. Before cluster version 4 the leader does not tell a job's node, so any running job counts, and a block between its decision and its publication does not.

## Test

`AdvisoryLockTest.ddlDoesNotTakeEffectAfterItsLockWasTaken` and `queuedDdlDoesNotStartAfterItsLockWasTaken`. `delayedDdlRequestDoesNotStartAfterItsLockWasTaken` is expected to fail.
