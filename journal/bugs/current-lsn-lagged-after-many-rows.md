# After a clock jump, the current LSN covered only five million rows

## Symptom

The manual of release 0.4.0 stated it. While the wall clocks were behind, `pg_current_wal_lsn()` could precede a commit after five million rows without a call.

## Cause

The hybrid clock then only counts events, and only a call advanced it by the margin.

## Fix

While a publication exists, each node makes the clock advance by that margin, 10 ms, in every 250 ms. The advances of other nodes count, so they do not add up. The call's own advance and pause are gone.
Cost: the wall clocks catch up about 4% later.

## Test

`StreamOrderTest.clockOutrunsTheLsnsAfterABackwardJumpButNotTheWallClock`.
