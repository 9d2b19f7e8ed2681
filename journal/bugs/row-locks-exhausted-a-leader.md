# The row locks of several gateways exhausted one leader

Found by trying the [collections that had no bound in bytes](../design/growing-collections.md).

## How it showed

On eight nodes of 512 MB, 24 transactions each locked 50,000 rows of one tenant. The partition's leaders stopped answering, and all 24 failed with 40001. No node exited in that run.

## Cause

Each gateway reserves memory for its own transactions' locks. The leader, which keeps them all, counted none.

## Fix

A partition refuses further locks with 40001 once it has twice as many as one gateway can hold, unless their transaction has few. So one transaction always fits, and idle large ones do not stop small ones.
A reservation in the memory budget was rejected: a bulk load on a small node would count each lock twice, and be refused earlier than now.

## Cost

A sum over the partition's transactions for each request of a large one. The limit needs cluster version 4, and does not add up the partitions of one node.

## Test

`LeaderLockMemoryTest`.
