# Joins over key lists of wide rows were refused

**Found by** an independent model tester (entries and operators).

**Symptom.** On an idle 512 MB node, `JOIN w ON w.id = ANY (u.ids)` got 40001 with 16 kB rows, and a self-join of 20 rows of 1 MB under `IN` got 54000.

**Cause.** The rows of key lists had begun to be reserved. The first join holds the lists of 64 outer rows, and the second both of its sides. Nothing is counted twice.

**Fix.** After a refusal, the join drops the lists of its window and reads them one at a time, unless the statement has side effects. **Cost:** those rows are read twice.

**Open.** One list is still read whole, so the self-join is refused. No fix was attempted; it needs lookups that return only the first rows.

**Test.** In `OperatorMemoryTest`, `joinReadsWideKeyListsOneAtATimeAfterARefusal` failed before the fix, and `selfJoinReadsAKeyListOfWideRowsInParts` is expected to fail.
So is `statementThatCompetesOnlyWithItselfIsNotToldToRetry`, which now has its lookup in a lateral subquery, where nothing is read again.
