# The copies of many subtrees exhausted every heap

**Found by** an independent model tester. One DELETE of 600 workspaces, each with 1,100 co-located rows of 500 bytes, stopped all three nodes of 512 MB. It had committed, so each restarted node resumed it and exited again.

**Cause.** Every root ran its own `SubtreeCopier` for the undo log, 512 kB at a time, without a reservation.

**Fix.** Each read first waits for its memory in the pool `subtree_copies`, and holds it until its pages are applied. A row that exceeds the reservation is dropped, and read again under a larger one.
The pool is separate from `cascades`, whose steps would otherwise queue behind all roots.

**Cost.** A node of 512 MB runs four copies at a time.

**Tests.** `CommitMemoryTest.subtreesOfManyRootsAreCopiedWithinTheirPool`. On real nodes, release 0.4.0 exited seven times in 34 s; this code then opened the same stores with the same `--memory`, and finished without an exit. `kindb.deletes` had exactly 660,600 rows for the delete.
