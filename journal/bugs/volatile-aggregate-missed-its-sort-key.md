# A volatile aggregate did not match its sort key

Found by an independent model tester (fixes of SQL). `SELECT DISTINCT sum(t.a + random()) ... ORDER BY sum(a + random())` gave
42P10.

## Cause

Each volatile call has its own column, so only an identical spelling matched.

## Fix

A key is compared with the select list after each of its aggregate and window calls is replaced by the first equal one.

Cost: the key's own call is still computed, and not used.

## Test

`volatile_calls.test`, which also runs on PostgreSQL and failed before the fix.
