# The narrowing of a sequence failed a running COPY

Found by an independent model tester (fixes of statements). An uncommitted `ALTER SEQUENCE ... AS smallint` gave 40001 to a COPY
whose values fitted. Pending bounds had introduced this.

## Cause

The partition refused a whole cache block if its last value passed the pending bound, and a refusal needed a retry of the
statement, which COPY cannot do.

## Fix

The partition allocates the values up to the bound. A statement that cannot run again repeats only the refused request, under the
latest catalog (`LatestSchemaRequests`), and `lock_timeout` applies to that wait.

Cost: one more request when a sequence reaches its limit.

## Test

The four COPY cases of `SequenceNarrowingTest`, which failed before the fix.
