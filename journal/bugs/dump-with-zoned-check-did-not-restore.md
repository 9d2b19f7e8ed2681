# A dump did not restore if a CHECK depended on the time zone

## Symptom

An independent model tester found it. A row that was written in Asia/Tokyo satisfied `CHECK (day = at::date)`, and stopped the restore, in KinDB and in PostgreSQL. So does `CHECK (expires_at > now())` once a row has expired.

## Cause

A restore evaluates each check in UTC, at its own time.

## Fix

The dump evaluates the checks that may read a time, in UTC, for now and for 36,500 days later, and writes those that a row violates as `NOT VALID`, after the rows. Recording the writer's zone would not do, since writers differ. Making all such checks `NOT VALID` would change the many that hold, such as `created_at <= now()`.

Cost: one more scan of each table with such a check. A domain's check needed [another fix](domain-check-stopped-a-restore.md).

## Test

`DumpTest.restoresCheckThatDependsOnTheTimeZone` and `keepsOnlyTheChecksValidatedThatHoldInUtcAndLater`.
