# An index answered although the WAL had ended within its backfill

**Found by** an independent model tester (recovery).

**Symptom.** A `CREATE INDEX` had succeeded, and the WAL lost its end from the start of the backfill. A lookup right after the store returned, before the documented procedure admits clients, missed its row without an error.

**Cause.** The version that publishes the index directly follows that of the backfill. `FenceKeeper` accepts the successor of its installed version, as ordinary use requires,
so [the refusal of lost versions](bug-adopted-catalog-lacked-its-backfill.md) does not apply.

**Still open.** No fix has been attempted. An additional version between a backfill and its publication would make the loss detectable, at the cost of one more roll-out in every such change.

**Test.** `LostBackfillTest.indexWhoseBackfillWasTruncatedMissesNoRow` is expected to fail.
