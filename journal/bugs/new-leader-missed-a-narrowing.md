# A new leader ignored the narrowing of a sequence

Noted by the model that added pending bounds, and not seen on a running cluster. A leader whose node had missed the change
allocated values to a statement that began before it.

## Cause

The allocator took the bounds from its node's catalog, which can be older than the partition's replicated fence.

## Fix

From cluster version 4 on, the allocator refuses a request if the fence has a version that neither its node nor the sender has.
The sender repeats it under that version. A duplicate of a `setval` that has taken effect is acknowledged, so that it is not
repeated.

Cost: a retry while both nodes lack a version; not measured.

## Test

`SequenceFenceTest`, which fails without the check.
