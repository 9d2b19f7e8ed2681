# Another session's DROP TRIGGER discarded deferred firings

**Found by** an independent model tester, as a lead.

**Symptom.** A block inserted a row, another session dropped the deferred constraint trigger, and the block committed without its firing. In PostgreSQL the drop waits, and the trigger fires.

**Cause.** The commit skips triggers that its catalog lacks. That is right only for the block's own drop.

**Fix.** `SchemaAdoption` gives 40001 if a written table loses a deferrable trigger, as it does for a new trigger. Firing it would follow an acknowledged drop, perhaps of its function too.

**Cost.** A block that has written the table gets 40001 also if it has no pending firing.

**Test.** `TriggerTest.onlyTheBlocksOwnDropDiscardsItsDeferredFirings`.
