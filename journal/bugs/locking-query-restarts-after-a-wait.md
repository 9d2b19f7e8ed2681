# A locking query restarts after a wait (open)

- **Found by:** An independent model tester (waiting statements).
- **Symptom:** A waiting `SELECT ... ORDER BY rank LIMIT 1 FOR SHARE` returns the first row in the order after the holder's commit. PostgreSQL returns the first that still qualifies in the order before it, and gives KinDB's result only to a query that begins after that commit.
- **Cause:** The query's snapshot is not certain. A read after the wait meets the holder's commit in its uncertainty interval, and restarts the query.
- **Rejected, without an attempt:** Making the snapshot certain before the wait, as for `UPDATE`. Every contended locking query would run twice and need all partitions. The returned row is locked and satisfies the query.
- **Test:** `WaiterSnapshotTest.lockingQueryKeepsTheOrderOfItsSnapshot` is expected to fail.
