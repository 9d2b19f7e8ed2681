# A DELETE that waited in a joined key lookup deleted inserted rows

**Found by** an independent model tester's random comparison with PostgreSQL, as a 40001 after `ADD CHECK`.

**Symptom.** `WITH p AS (SELECT ... WHERE id = 1 FOR UPDATE) DELETE FROM tasks USING p ...` deleted a task that was inserted while
it waited for that lock. After a schema change, it got 40001 for a target that the holder had updated.

**Cause.** A statement whose first read locks one key was taken to have found its only target, so it waited without a snapshot.
That does not hold for the key of a locking clause.

**Fix.** An `UPDATE` or `DELETE` reads such a row at its snapshot, and makes that certain before it waits.

**Cost.** The read and the lock are two requests, and the wait needs every partition; not measured.

**Test.** `WaiterSnapshotTest.waiterInAJoinedKeyLookupKeepsItsTargets` failed before the fix.
