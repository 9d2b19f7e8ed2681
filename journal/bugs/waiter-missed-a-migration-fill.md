# A waiter used row versions that lacked a migration's fill

**Found by** a sweep of simulator seeds. [An earlier fix](repeated-waiter-acts-on-inserted-rows.md) had caused it.

**Symptom.** An `UPDATE` that waited while a migration added a column, filled it and made it `NOT NULL` got a false 23502. A new
`CHECK` failed in the same way, and `*` of a joined table returned NULL for the filled column.

**Cause.** The statement ran again under the new catalog at its old snapshot. It validated each target before the lock had
found the newest version, and nothing corrects a row that is not locked.

**Fix.** Such an attempt locks and rechecks its targets before it computes their values. If it uses a column of an unlocked table
that was not public at its snapshot, it takes a new snapshot.

**Cost.** That attempt needs a second lock request if it changes a key; not measured.

**Test.** `WaiterSnapshotTest.waiterUsesNoValueThatAMigrationHasFilled` failed before the fix.
