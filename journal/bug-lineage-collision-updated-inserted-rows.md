# A lineage collision updated inserted rows

**Found by** an independent model tester of waiting statements. [An earlier fix](bug-lost-snapshot-failed-ordinary-waiters.md) had caused it.

**Symptom.** An `UPDATE` with 64 targets lost its snapshot, and changed a few of the million matching rows that were inserted during its wait.

**Cause.** It accepted a lineage of 24 bits for few targets, but the probability of a collision also grows with the number of new rows.

**Fix.** A lineage identifies a target only while targets × (1 + skipped rows) is at most 64. Otherwise such a row gives 40001.
A statement that has lost its snapshot can still meet a collision, with a probability of at most 2^-18.
`LostWaiterSnapshotTest.waiterSkipsAnInsertedRowWithACollidingLineage` forces one, and is expected to fail.

**Cost.** A moved row that no lock can follow gives 40001 more often.

**Test.** `LostWaiterSnapshotTest.lineageIdentifiesNoTargetAmongManyInsertedRows` failed before the fix.
