# Two settings had wrong values after a reset or a rollback

Found by an independent model tester (fixes of SQL). `set_config('transaction_read_only', NULL, false)` gave 22023, and a custom
setting was NULL instead of empty after ROLLBACK TO.

## Cause

The two transaction modes had an empty reset value. Only the end of a transaction kept the names of custom settings.

## Fix

The modes have PostgreSQL's reset values, and ROLLBACK TO keeps the names.

## Test

`setting_reset.test`, which also runs on PostgreSQL and failed before the fix.
