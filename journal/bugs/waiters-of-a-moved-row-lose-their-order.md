# The waiters of a row with a new primary key lose their order

Open. Found by `kindb bench interleavings`, seeds 800, 722315 and 725334, and by an independent model tester (large clusters). The outcome depends on timing.

When the holder commits a new primary key, a later waiter can lock the row before an earlier one. No update is lost, and the lock stays exclusive.

## Cause

The old key is absent after the commit, so its leader answers all waiters at once. Each then requests the lock at the new key (`BodyLocks.followMoves`), and they arrive in any order.

## Why it is open

No fix was attempted. One would hand the queue to another partition, or let each waiter hold the absent key until it has the new one.
PostgreSQL 15 has the same race: with five waiters, it served them out of order in 16 of 30 runs. The comparison does not excuse these seeds, because its replays did not produce the same order.

Test: `RowLockTest.waitersKeepTheirOrderAtANewPrimaryKey`, which is expected to fail.
