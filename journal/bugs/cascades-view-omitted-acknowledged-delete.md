# `kindb.cascades` omitted an acknowledged delete

**Found by** an independent model tester of cascades. With `cascade_wait = 0`, a block deleted a project and wrote to another partition. In a third of 150 rounds
the view was empty afterwards, and a later query still found the project's tasks.

**Cause.** A commit in several partitions is acknowledged after the votes, and its tombstones are applied with the outcome. `ListTombstones` did not wait for that, as reads do.

**Fix.** A leader answers it when the prepared transactions that create tombstones have their outcomes.

**Cost.** The view waits for such a transaction, also during its recovery.

**Test.** `CascadeProgressTest.acknowledgedDeleteIsListedBeforeItsOutcomeArrives`.
