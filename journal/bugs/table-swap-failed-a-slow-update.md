# A table swap failed a slow UPDATE that had not waited

**Found by** an independent model tester of waiting statements. [An earlier fix](repeated-waiter-acts-on-inserted-rows.md) had caused it.

**Symptom.** A block's `UPDATE` got 40001 if a migration replaced its table while it was reading.

**Cause.** A refused lock request counts as a wait, since it may have been queued first. The next attempt was restricted to the old table's rows.

**Fix.** A statement runs again without its first lock request if its node already knows that the table was altered. One whose
node learns that only from the refusal still gets 40001.
`WaiterSnapshotTest.updateWithADelayedLockRequestFollowsATableSwap` commits the swap while that request is in flight, and is expected to fail.

**Cost.** A comparison of table definitions after a new catalog version; not measured.

**Test.** `WaiterSnapshotTest.slowUpdateThatHasNotWaitedFollowsATableSwap` failed before the fix.
