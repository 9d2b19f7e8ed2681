# A locking subquery locked rows that its query did not need

Found by independent model testers (fixes of statements, and connectors). A subquery or `WITH` item with `FOR UPDATE` locked all its
rows despite an outer `WHERE` or `LIMIT`, and below a join despite the row limit of an Execute. Other workers with `SKIP LOCKED`
then found an empty queue.

## Cause

No condition moved below a locking clause. A limit that passed a filter, a join or a `WITH` item did not reach it, so it locked whole batches.

## Fix

An outer condition moves below the locking clause of a subquery, and is evaluated again on a changed row. A limit or a portal tells
the clause that its consumer may stop early. It then locks as many rows as are certain to be read, and further ones singly.
A portal that is suspended below a join pins its snapshot.

As in PostgreSQL, a locking clause on the hashed side of a join, or below a sort, locks all its rows.

Cost: one round trip for each row that is locked singly; not measured.

## Test

`locking_subqueries.test`, which has PostgreSQL's counts, and `PortalTest.executeLocksOnlyTheReturnedRowsOfAJoinedQuery` and
`joinAboveASuspendedLockingQueryKeepsItsSnapshot` failed before the fix.
