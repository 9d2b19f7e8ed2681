# An index answered although the WAL had ended within its backfill

**Found by** an independent model tester (recovery).

**Symptom.** A `CREATE INDEX` had succeeded, and the WAL lost its end from the start of the backfill. A lookup right after the store returned, before the documented procedure admits clients, missed its row without an error.

**Cause.** The version that publishes the index directly follows that of the backfill. `FenceKeeper` accepts the successor of its installed version, as ordinary use requires,
so [the refusal of lost versions](adopted-catalog-lacked-its-backfill.md) does not apply.

**Fix.** The end of a backfill is recorded in each partition's own log, and a partition accepts a version only after that record for its predecessor. A running step also repeats its work when a restored store reports,
since the metadata log may hold progress that a partition has lost.

**Cost.** One more request to each partition for a version with a backfill or a copy. Not measured.

**Tests.** `LostBackfillTest.indexWhoseBackfillWasTruncatedMissesNoRow` and `backfillIsRepeatedIfTheLogRecordsProgressThatAPartitionHasLost`.
