# Sequence calls were not made in the order of the rows

Found by an independent model tester (clients, and queries). `INSERT ... RETURNING currval(...)` gave 3, 3, 3, and a row with a
subquery got its serial value after the rows behind it.

## Cause

Operators work a batch at a time, and the rows of a batch wait concurrently.

## Fix

A row's first side effect waits until the rows before it have begun theirs. A statement that mixes kinds of sequence calls passes
single rows through the select lists, VALUES and SET clauses that make them.

Cost: such a statement sends one request for each row.

## Test

The script `sequence_call_order.test`, which also runs on PostgreSQL and failed before the fix.
