# A locking subquery read its row outside the statement's snapshot

Found by an independent model tester (recorded histories). Release 0.2.0 has it.

## How it showed

One transaction added the last line of an order and closed the order. An `INSERT ... SELECT` joined the lines to `(SELECT ... WHERE id = 7 AND state = 'closed' FOR UPDATE)`.
Of 300 invoices, 113 lacked the last line. `WITH` items and `UNION ALL` branches did the same.

## Cause

A locking lookup of one key reads and locks in one request, which returns the newest version. That was ruled out for statements with subquery expressions, and for the sources of an `UPDATE` or `DELETE`, but not for joins or set operations.

## Fix

The list of exceptions became a condition: a locking clause takes that request only if its lookup is all that the statement reads (`LockRows.findSoleReader`).
Counting the statement's tables would not do, because a lateral join runs one lookup several times.

## Cost

Other locking lookups take two round trips instead of one, also under an aggregate or an `INSERT`.

## Test

`LockingSubqueryTest`.
