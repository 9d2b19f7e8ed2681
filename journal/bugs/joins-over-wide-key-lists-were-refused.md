# Joins over key lists of wide rows were refused

**Found by** an independent model tester (entries and operators).

**Symptom.** On an idle 512 MB node, `JOIN w ON w.id = ANY (u.ids)` got 40001 with 16 kB rows, and a self-join of 20 rows of 1 MB under `IN` got 54000.

**Cause.** The rows of key lists had begun to be reserved. The first join holds the lists of 64 outer rows, and the second both of its sides. Nothing is counted twice.

**Fix.** After a refusal, the join drops the lists of its window and reads them one at a time, unless the statement has side effects. **Cost:** those rows are read twice.

The self-join was still refused, since one list was read whole. Now a list is read in parts of a quarter of the share. A smaller list is one batch, as before.

**Test.** In `OperatorMemoryTest`, `joinReadsWideKeyListsOneAtATimeAfterARefusal` and `selfJoinReadsAKeyListOfWideRowsInParts` failed before their fixes.
`keyListOfWideRowsMergesOwnWritesIntoItsParts` and `partsOfAKeyListReadOneSnapshot` check the results of a list in parts.
