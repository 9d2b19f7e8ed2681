# A store whose WAL ended before its checkpoint could not be recovered

**Found by** an independent model tester (operator's tools).

**Symptom.** A sole node lost the last 20 bytes of its WAL after a checkpoint. The documented procedure for a truncated WAL discarded the store again, and no row was readable.

**Cause.** `WalRecovery` required the log to reach the checkpoint before `StoreIdentity` tested whether the operator had accepted the truncation. Its message also differed from the one that the procedure names.

**Fix.** After an accepted truncation, the log resumes at the checkpoint with an empty frame in a new segment. Recovery replays no earlier record, so it needs none of the lost ones.
Otherwise the store is still refused, with "WAL ends at position".

**Cost.** Two more reads of the boot history at each start.

**Test.** `DamagedStoreTest.acceptedTruncationBeforeTheCheckpointKeepsItsWrites` failed before the fix.
