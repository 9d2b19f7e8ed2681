# One clock that was ahead erased the retained deletes

Found by an independent model tester.

## How it showed

One node was two hours ahead for three seconds. A delete that was seconds old could then not be undone.

## Cause

A leader trimmed its delete log by its own wall clock. The step also left the hybrid clock ahead. So for two hours every delete had the same future `deleted_at`, and `kindb.archive_to` missed it.

## Fix

`RetentionClock` uses the least offset between the wall clock and the monotonic one during the last retention, starting from the durable clock bound of the previous run. A limit on the rate of expiry was rejected, since it still shortens the retention. A median of the nodes' clocks does not cover one node.

A page with roots stores the leader's wall clock if the id is over 500 ms ahead of it. `deleted_at` shows that time, and the archive maps `kindb.archive_to` to an id through the times of its cuts.

## Cost

After a restart, a join or a backward step, a node keeps deletes for up to one more retention. While a clock is wrong, the deletes that its node leads have its time.

## Test

`UndoClockTest`, `ArchivedUndoTest.settingsSelectTheTimeAfterAClockHasBeenAhead`.
