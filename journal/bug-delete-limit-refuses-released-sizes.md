# The limit of a delete refuses sizes that 0.2.0 completed (open)

- **Found by:** A model, in a review of [that limit](bug-multi-row-delete-exhausted-its-leader.md).
- **Symptom:** On 1 GB nodes, 0.2.0 deleted 150,000 co-located rows with children in 32 s. That exceeds the limit.
- **Cause:** The leader activates every root at once, so a root counts 800 bytes besides its keys.
- **Unfinished attempt:** A window of active roots raised the computed limit to 185,000 rows. On saturated CPUs no newly admitted size completed, and a higher limit exhausted a heap, so it was not kept.
- **Test:** `DeleteBudgetTest.admitsTheLongEntriesThatRelease3CouldDelete` is expected to fail. It covers long index entries, and not the count of roots.
