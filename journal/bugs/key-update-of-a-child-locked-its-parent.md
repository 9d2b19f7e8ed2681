# A child's new primary key locked its parent

While a block updated a child's primary key, `FOR UPDATE SKIP LOCKED` omitted the parent, and `FOR UPDATE` waited. PostgreSQL does not
check a reference that stays the same. 0.4.0 listed this as a difference, but it is another answer under default settings.

## Cause

The row is written under a new key, so its references counted as new, and each took `KEY_SHARE` on its parent.

## Fix

A reference that the committed row at the origin key already had takes `ANCESTOR`, which only a delete conflicts with.

Taking no lock would be wrong: a cascade that has listed the old key must not miss the new one. A change of the parent's key needs no
exclusion here, since it waits for the old child row, and the commit's condition on the parent is unchanged.

## Test

`SessionCompatibilityTest.primaryKeyUpdateDoesNotLockTheParent`. A one-time comparison with PostgreSQL ran a child's key update against
four statements on the parent, in both orders, under two isolation levels and six kinds of reference. Of its 96 cases, two still differ, as in 0.4.0: under
REPEATABLE READ, the waiting NO ACTION check gives 23503, and PostgreSQL 40001. 1,000 random interleavings had no unexplained difference.
