# A released advisory lock was held again when its node stopped

Found by an independent model tester (locks), in unreleased code.

## How it showed

Sessions had 40003 and later unlocked their keys. After their node had stopped, `pg_try_advisory_lock` returned false for those keys.

## Cause

The fix for [delayed commits](delayed-commit-followed-the-next-lock-holder.md) left such a holder stored, so that its successor would change the key stamp. Only its node knew of the release.

## Fix

The node does in the background what a successor would: it revokes the start token, waits for its schema change, and erases the holder with a new key stamp. It retries every second.

## Cost

One request to the metadata leader for each such key and attempt. The commits of other holders in the key's hash bucket must confirm their locks again. If the node fails before the erasure, the lock lasts as that of any holder.

## Test

`AdvisoryLockTest.lockReleasedAfterAnUnknownOutcomeStaysFreeWhenItsNodeFails`.
