# The removal of an index entry overtook its insert

**Found by** a model, in a seed of `SchemaChangeFaultTest` after an unrelated change of timing.

**Symptom.** An entry without a row stayed for ever. It changed no answer, since readers confirm an entry at its row.

**Cause.** Entries have no commit locks. A transaction was applied in its row's partition, and still prepared in its entry's. The next change of the row removed the entry there first, and the outcome then stored it.

**Fix.** A commit that removes an entry with an undecided writer is refused and retried. A background removal waits for that writer.
A commit does not wait, since it may hold locks in other partitions. A decided writer needs neither, because its outcome precedes the removal in the log.

**Test.** `CommitProtocolTest.removalOfAnEntryFollowsItsPreparedInsert`.
