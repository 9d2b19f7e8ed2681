# Calls in subqueries and joins ran for rows that were never read

Found by an independent model tester (clients and connectors). `WHERE (SELECT pg_try_advisory_lock(id)) LIMIT 1` took 8 locks, where PostgreSQL
takes one. A join condition and a `LATERAL` subquery did the same. The `pg_sleep` calls of different rows overlapped, and
`INSERT ... SELECT nextval(s)` drew a batch of values before a default on `s` drew any.

## Cause

Operators evaluate rows in concurrent batches unless their expressions have a call with an effect. That test did not look into subqueries or
the operands of deferred values, omitted `pg_sleep`, and saw one operator at a time. Joins did not use it.

## Fix

The planner records the calls and locking clauses of each subquery. `Effects` collects them for all such tests. A join with such a call handles one pair of rows
at a time, and a projection also counts the calls of the projections directly above it.

Cost: these queries pay their round trips for each row instead of each batch.

## Test

`nested_calls.test`, which also runs on PostgreSQL, and `PortalTest.sleepsOfDifferentRowsDoNotOverlap`. Both failed before the fix.
