# Catalog changes invalidated a slot on an empty disk

**Found by** a model's review of [the fix for large migrations](migration-invalidated-slots.md). A slot that had not confirmed 32 MiB of catalog changes was lost, whatever the free space.

**Cause.** The catalog history was in the memory and in each checkpoint of the metadata group.

**Fix.** `CatalogSegments` stores all but its newest MiB under the group's storage keys. After each new segment, the leader releases the oldest hold if the segments exceed an eighth of its free space.

**Cost.** Each segment repeats the whole catalog, which at most doubles the history. Only the leader's disk is measured.

**Tests.** `ReplicationSlotTest.idleSlotOutlastsCatalogChangesThatExceedTheMemory` and `catalogChangesInvalidateASlotAboveAnEighthOfTheFreeSpace`.
