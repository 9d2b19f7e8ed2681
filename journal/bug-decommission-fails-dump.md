# A decommission failed a running dump

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** The dump failed after 51,872 of 100,000 rows, when the decommissioned node stopped.
- **Cause:** Pins do not move with their replicas, and a leaving member was removed as soon as it had no replica.
- **Fix:** A heartbeat reports whether its node has pins, or replicas that could still take one. The member stays until that is false or its heartbeats cease.
- **Cost:** One field in version 4; under version 3 nothing waits. An open snapshot, even an idle one, delays the end of a decommission until it closes or the node is stopped.
- **Test:** `DumpSnapshotTest.delaysTheEndOfADecommission`.
