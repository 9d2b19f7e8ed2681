# An added index or column failed a locking portal

Found by an independent model tester (fixes of statements). After another session's `CREATE INDEX`, the next Execute of a locking
query with a row limit gave 40001. The fix that made such an Execute lock only its own rows had caused this.

## Cause

A suspended portal required an identical table for each lock request. One that was only bound was planned again, and needed that
too, since a new index has no entries at the old snapshot.

## Fix

Both kinds keep their plan and snapshot, and only their locks use the latest catalog. They need the table's storage, and the old
columns only for a row that has changed since the snapshot. They wait for a table that a block has locked.

## Test

`PortalTest.lockingPortalsOutlastAnAdditiveChangeOfTheirTable` and `lockingPortalRefusesOnlyARowVersionThatLacksADroppedColumn`,
which failed before the fix.
