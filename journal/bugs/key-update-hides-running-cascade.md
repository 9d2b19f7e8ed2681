# A key update hid a running cascade from a later delete

**Found by** an independent model tester of recorded histories.

**Symptom.** While a project's cascade ran, its workspace got a new key and was then deleted. That delete was acknowledged while
the project's tasks were readable.

**Cause.** The entry of the project's tombstone stayed under the old key, where the delete did not look.

**Fix.** A commit that removes a key waits for the tombstones of its children on CASCADE edges, whatever the ON UPDATE action.

**Cost.** Such a key update waits for the cascade.

**Test.** `RowLockFaultTest.keyUpdateWaitsForTheCascadeOfADeletedChild`, which fails without the fix.
