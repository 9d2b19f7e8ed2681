# The check of a dropped column excluded the replay of fills

- **Found by:** `MigrationInterleavingTest.blockWithSeveralFillsHasASerialOrder`, in 50 of 20,000 seeds from 500001. Its 200 default seeds had passed.
- **Symptom:** A block added a column with a `CHECK`, ran several fills and dropped that column. A row that was inserted in between got only the later fills.
- **Cause:** Since the replay [runs only at `COMMIT`](fill-replay-ran-inside-a-block.md), any dropped constraint excluded it.
- **Fix:** Each fill keeps the table definitions under which its results were checked. The replay enforces a check that was dropped with its column at those points.
- **Rejected:** Ignoring such a check, which would let a write precede a block that it would have failed.
- **Corrections:** An independent model tester showed that the first version read a later column as NULL, enforced a `NOT VALID` check, and omitted a check after an unused fill.
- **Cost:** A concurrent row that violates such a check gives 40001.
- **Test:** `FillReplayTest.replayEnforcesTheCheckOfADroppedColumn` and `droppedCheckAfterTheFillsAppliesAsItDid`.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
