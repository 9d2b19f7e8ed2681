# LOCK TABLE admitted new children, and ignored held row locks

Found by an independent model tester (recorded histories), as two bugs. Release 0.2.0 has both.

## How it showed

A block locked `projects`, saw that a project had no task, and deleted it. Another session had inserted a task in between, which the cascade removed. No fault was needed.
The same happened if the insert preceded the lock and committed after it. A holder of `FOR UPDATE` on a workspace and a block with `LOCK TABLE workspaces` both updated a quota, and one update was lost.

## Cause

`LOCK TABLE` only made the table read-only, the state that a rewrite uses. That state stops writes and new locking reads. It deliberately admits new references, so that children stay writable during a rewrite.
Epochs were compared only for written tables, so a transaction that merely held row locks there was never affected.

## Fix

The shared catalog lists the tables of `LOCK TABLE` as exclusive. A write that adds a reference to one waits, as does the commit of a transaction with row locks in one.
The block's commit raises the table's lock epoch, which fails those transactions with 40001.

## Alternatives

Applying this to every read-only table would stop all inserts of tasks during a rewrite of `projects`. Reusing the ordinary epoch would fail lock holders after other migrations too.
PostgreSQL makes `LOCK TABLE` wait for the holders instead. Row locks are in the leaders' memory and the catalog knows none, so that would need a new request to every partition.

## Cost

Open transactions with a row lock or a new reference in the table get 40001, where PostgreSQL delays the `LOCK TABLE`. Inserts of children wait, also under the modes `SHARE` and `SHARE ROW EXCLUSIVE`. The fix needs cluster version 4.

## Test

`TableLockTest`.
