# The procedure for a truncated WAL often did not start the store

**Found by** an independent model tester (fixes of recovery). No release had this procedure.

**Symptom.** Two nodes of three lost the end of their WAL. After `replication/wal-end` was deleted as documented, the stores were discarded again, or waited forever.

**Cause.** Three other checks still applied: the position of the previous boot, the peers' records, and a copy's wait for the other replicas.

**Fix.** A store without both its stamp and its end marker lowers the positions of its boots to the WAL's end, and counts as a copy. [The procedure](../../docs/failures.md#a-copied-or-discarded-store) also deletes the peers' records, and names `assume-complete`.

**Cost.** The procedure stops all nodes once.

**Test.** `StoreIdentityTest.walBeforeThePreviousBootOpensAsACopyWithoutItsStampAndMarker`.
