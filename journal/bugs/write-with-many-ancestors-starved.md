# A write with over 200 ancestors starved on a contended row

Found by an independent model tester of the [bound on ancestor walks](ancestor-walks-exhausted-the-heap.md), which introduced it.

## How it showed

Three sessions locked and updated one account in turn. An `INSERT` or `COPY` of references to 300 accounts ran until its `statement_timeout` of 20 s.

## Cause

A statement with a graph above 128 kB waited for a busy lock between two attempts, and released it at once. The next waiter took it during the repeated walk.

## Fix

A statement waits in the lock queue with its graph if that fits the class `ancestor_waits`: about 3,800 ancestors on a 512 MB node.
Otherwise it waits between attempts, and keeps the awaited locks until a retry has another cause, such as a cascade that may need them.

The class `ancestors` was rejected for this, since the holder of the lock may wait for it.

## Cost

Waiting graphs can occupy 1/16 of the budget. A statement that does not fit repeats its walk for each busy row, and holds those locks out of key order, which can add deadlocks.
On three nodes of 512 MB, the writes above take 0.2 to 0.6 s (one run).

## Test

`AncestorLockQueueTest`.
