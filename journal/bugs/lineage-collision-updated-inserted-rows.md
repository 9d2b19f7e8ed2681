# A lineage collision updated inserted rows

**Found by** an independent model tester of waiting statements. [An earlier fix](lost-snapshot-failed-ordinary-waiters.md) had caused it.

**Symptom.** An `UPDATE` with 64 targets lost its snapshot, and changed a few of the million matching rows that were inserted during its wait.

**Cause.** It accepted a lineage of 24 bits for few targets, but the probability of a collision also grows with the number of new rows.

**Fix.** A lineage only excludes rows. A row with a target's lineage and another creation stamp gives 40001.

**Failed attempts.** A limit of 64 on targets × (1 + skipped rows) left a probability of 2^-18. A lineage of 64 bits does not fit into the
stamp of a primary-key column: a row that returns to its key would repeat the reference ids of its stale index entries.

**Cost.** A moved row that no lock can follow gives 40001: after a leader change, and during a rolling upgrade.

**Test.** `LostWaiterSnapshotTest.waiterSkipsAnInsertedRowWithACollidingLineage` forces a collision, and failed before the fix.
