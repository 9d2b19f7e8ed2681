# A locking portal returned a replaced row version

Found by an independent model tester (recorded histories). Between Bind and Execute, another session updated a row and the
portal's own block then locked it. The portal returned the old version.

## Cause

A lock that is already held yields no value, which was taken to mean that the row is unchanged. That is true only if the lock is
older than the snapshot.

## Fix

A portal that has waited for an Execute reads the newest version of each row whose lock its block holds.

Cost: one read for such rows.

## Test

`PortalTest.lockingQueryReturnsTheNewestVersionOfARowThatItsBlockHasLockedSinceBind`, which failed before the fix.
