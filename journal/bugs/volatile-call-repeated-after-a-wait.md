# A volatile call ran again when its row waited

Found by an independent model tester (clients, and queries). `CASE WHEN random() < 0.5 THEN (SELECT ...) END` had a value in 25%
of the rows, and a `set_config` before a subquery ran twice.

## Cause

A row's evaluation is repeated when a subquery, a sequence or a long match has its result. It kept those results, but not those of
volatile calls.

## Fix

`VolatileResults` keeps them for the row, in the order of the calls.

Cost: not measured; one small object for each row that may wait.

## Test

`StatementRetryTest`, whose counter was 3 instead of 1 before the fix, and the script `volatile_calls.test`.
