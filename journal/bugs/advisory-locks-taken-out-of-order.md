# One query took its advisory locks out of order

Found by an independent model tester (clients and connectors). Clients that locked sorted keys with one SELECT deadlocked. A
derived table under `LIMIT 1` took four locks.

## Cause

The rows of a batch were evaluated concurrently, so a later row took its key while an earlier one waited.

## Fix

A session's acquisitions take turns, with their waits, and a select list with such a call is evaluated one row at a time.

Cost: none: the requests were already serial.

## Test

`AdvisoryLockTest.statementTakesItsLocksInTheOrderOfItsRows` and `derivedTableTakesNoLockBeyondTheLimit`, which failed before the
fix.
