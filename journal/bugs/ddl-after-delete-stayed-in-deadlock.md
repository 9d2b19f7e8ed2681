# DDL after a delete stayed in a deadlock

Found by an independent model tester, under a load of writers beside `DELETE ...; TRUNCATE ...`. Release 0.4.0 has it too.

## How it showed

A block deleted a parent and then ran DDL on a child table. Another transaction had locked a child and waited for the parent.
Neither got 40P01, and all other DDL and the writers behind both waited until a session was ended.

## Cause

The DDL expands the delete's cascade, which locks the children. Its wait closed the cycle, so it was the victim, but `ReadRetries` repeated it
without a limit while the block kept its locks. Each new wait was again the latest one.
The expansion also had the `lock_timeout` and `deadlock_timeout` of the block's last query or write.

The first guess was a node's crash, since the first two hangs were in runs with kills. The second was starvation by autocommit statements that overtake
the block. `kindb.lock_waits` then showed that the block's wait began again every second.

## Fix

`ReadRetries` fails on a deadlock or lost locks, as a block's statement does. The expansion has the lock settings of its own statement.

## Cost

None.

## Test

`ExpansionLockWaitTest`.
