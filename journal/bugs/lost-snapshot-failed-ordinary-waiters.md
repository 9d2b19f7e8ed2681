# A lost snapshot failed ordinary waiters

**Found by** an independent model tester of waiting statements. [An earlier fix](repeated-waiter-acts-on-inserted-rows.md) had caused it.

**Symptom.** After `CREATE INDEX` or the orderly stop of a node, a waiting `WHERE id = (SELECT ... LIMIT 1 FOR UPDATE)` got 40001.
So did an `UPDATE` of 18,000 rows after `CREATE INDEX`, and under format version 3 an `UPDATE` behind a key update or a migration.

**Cause.** At a new snapshot, the statement refused every row that it had not selected yet, or that had a new creation stamp.

**Fix.** `TargetSnapshot` accepts three further kinds of evidence:

1. A row version that precedes the first snapshot, if the statement locks every row that it uses and its locking clauses have
   selected only such versions. An unlocked read could hide the write that made the row match.
2. For a plain `UPDATE` with at most 64 targets, the lineage of one. An inserted row has a given lineage with a probability
   of 2^-24, so [a later fix](lineage-collision-updated-inserted-rows.md) removed this.
3. Below version 4, a column that was write-only when the statement began and is now public. PostgreSQL would have started the
   statement after that migration.

**No fix is possible** for a key update that a node of 0.2.0 coordinates. It gives the row a random stamp, and so commits the same as
a block that moves the row, deletes it and inserts a copy. Accepting the first would write the second's inserted row, so both give 40001.
`LostWaiterSnapshotTest.waiterUpdatesARowThatRelease3HasMoved` removes the lineage from a commit, and is expected to fail.

**Cost.** At the new snapshot, a `LIMIT` can take the next unchanged row in place of one whose sort key has changed.

**Test.** `LostWaiterSnapshotTest` and `RowLockRecheckTest.waiterBehindAMigrationUpdatesItsNewRow`
failed before the fix.
