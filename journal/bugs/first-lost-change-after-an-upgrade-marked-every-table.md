# Losing the first schema change after an upgrade marked every table as incomplete

**Found by** a review of [the refusal of incomplete relations](adopted-catalog-lacked-its-backfill.md).

**Symptom.** A simulated cluster was upgraded from version 3, and one partition then lost a WAL end with the first `CREATE INDEX`. It refused the older tables with 55000 too.

**Cause.** Only the end of a job recorded which ids a partition is proven to have, and the jobs of version 3 recorded none.

**Fix.** Once version 4 is active, a partition whose last job has ended records the next id of that catalog. It does not record the version as completed:
a rollout from before the activation would then look like a gap.

**Cost.** One log entry for each partition at the upgrade. A WAL that loses that entry and a later schema change still marks every table.

**Test.** `LostBackfillTest.lossOfTheFirstChangeAfterAnUpgradeLeavesOlderTablesComplete`.

**Refuted.** The same review suspected that DDL newly waits for every partition after a store has started as a copy. Every schema change does, and a majority of each partition suffices in both cases:
`schemaChangeWaitsForAnUnavailablePartitionWithoutACopyToo` and `schemaChangeAfterACopyNeedsOnlyAMajorityOfEachPartition`.
