# DDL, system relations, setval and advisory locks ignored statement_timeout

Found by an independent model tester (fixes of statements). With two of three nodes down, `CREATE TABLE`, `kindb.cascades` and
`kindb.sequences` failed after 10 s instead of 300 ms. The journal already named `setval` and advisory locks.

## Cause

These waits did not check for a cancellation.

## Fix

They now do. An advisory lock or a turn for DDL that is granted later is released, and an interrupted `setval` never sends its
value. DDL reports the reason for its cancellation.

As with a commit, a statement still waits for the outcome of a `setval` value or a schema change that it has sent, since 57014
promises that it had no effect.

## Test

`FailedStatementTest`: four more statements without a leader, and three tests of `setval` and advisory locks. All failed before
the fix.
