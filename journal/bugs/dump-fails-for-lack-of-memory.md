# Other statements' memory ended a dump

- **Found by:** A model developer, while fixing [another failure of dumps](dump-fails-after-one-failed-call.md).
- **Symptom:** A dump of wide rows failed with 40001 while open cursors held the node's memory for scans. A dump whose pin was refused failed later, when the row versions had expired.
- **Cause:** A dump cannot repeat a statement once it writes, but competed with statements that can. A refused pin was ignored.
- **Fix:** Under `retain_catalog`, a scan that `scans` refuses uses the class `dumps`, which always grants one holder. The first statement fails with 40001 unless every partition holds the pin, and the dump repeats that statement. Waiting for memory was rejected: the batch is already in the heap, and an idle cursor never releases its own.
- **Cost:** A node can exceed its budget's admission limit by one dump's batch.
- **Test:** `DumpSnapshotTest.survivesBriefShortageOfScanMemory` and `failsAtItsStartUnlessEveryPartitionPinsIt`. The second gets its refusal from expired versions, which gives the same response as a lack of memory.
