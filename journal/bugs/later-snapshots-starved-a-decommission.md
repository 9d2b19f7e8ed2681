# Later snapshots starved a decommission

- **Found by:** An independent model tester (operator tools). No release had this bug.
- **Symptom:** Ten clients ran REPEATABLE READ transactions of 3 to 5 s through a leaving node. Its decommission was still waiting after 100 s.
- **Cause:** The [wait for dumps](decommission-fails-dump.md) counted every snapshot of the node's sessions, also those that began after its last replica had left.
- **Fix:** A snapshot that a drained node pins does not count, so the awaited set only shrinks.
- **Cost:** Such a transaction or dump loses its connection when the node stops, as in 0.2.0.
- **Test:** `DumpSnapshotTest.laterSnapshotsDoNotDelayTheDecommissionOfTheirNode`.
