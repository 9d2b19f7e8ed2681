# A deadlock of advisory locks never ended

Reproduced by a model's review of the docs and the journal. Two sessions that took two keys in opposite order waited for ever.

## Cause

Waiters poll, and nothing recorded who waits for whom.

## Fix

A holder reports its process id, from cluster version 4 on, so `pg_blocking_pids` covers advisory locks. After `deadlock_timeout`
a waiter follows those edges and the ones of row locks. If it finds itself, it hides its own edge and searches again, so at most
one waiter of a cycle gets 40P01.

Cost: a search for each `deadlock_timeout` of waiting.

## Test

`AdvisoryLockTest.deadlockFailsOneSession`, which failed before the fix.
