# A waiter skipped a target beside a moved and deleted row

**Found by** an independent model tester of waiting statements, in a random comparison with PostgreSQL.

**Symptom.** A holder exchanged two primary keys and deleted one of the rows. A waiting `UPDATE` with `EXISTS` left out the other
row without an error, and a plain one got 40001.

**Cause.** The deleted row's `RowMove` led to a key that the other row had left. The lock could not rule out a second move, so
the statement evaluated its subquery at a new snapshot.

**Fix.** A `RowMove` has no new key if its transaction has deleted the row, and the waiter keeps its snapshot. One that loses its
snapshot for another reason still evaluates its subqueries at the new one.

**Cost.** One field of format version 4 is now optional.

**Test.** `WaiterSnapshotTest.waiterKeepsItsSnapshotWhenAMovedRowIsDeleted` failed before the fix.
