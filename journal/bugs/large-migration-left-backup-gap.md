# A large migration left a gap in a healthy backup

## Symptom

An independent model tester found it. One block added a column to each of 300 tables, and the backup needed a new base.

## Cause

A block's metadata log grows with the square of its statement count. The group keeps 16 MiB of it, and the backup archived only every 5 s.

## Fix

An interval is due as soon as 2 MiB of that log are unarchived. Above 8 MiB a block's next statement waits for the running interval. A restore now applies the commands of a few intervals at a time, since all of them can exceed its heap.

Cost: such a migration waits for up to 2 s for each interval. It may hold locks, so it waits neither longer nor for a failing destination, and then still causes a gap, with a warning.

## Test

`BackupDestinationTest.largeMigrationLeavesNoGap`.
