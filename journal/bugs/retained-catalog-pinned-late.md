# DDL just after a snapshot defeated `retain_catalog`

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** After an immediate `DROP TABLE`, the next read gave 40001.
- **Cause:** The snapshot was pinned only after one second.
- **Fix:** It is pinned when it is taken. The dump no longer forces that with a 2 MB query.
- **Cost:** One more round to all partitions in the first statement of such a transaction.
- **Test:** `DumpSnapshotTest.survivesImmediateDropTable`.
