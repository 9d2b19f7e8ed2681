# A decommission failed a running dump

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** The dump failed after 51,872 of 100,000 rows, when the decommissioned node stopped.
- **Cause:** Pins do not move with their replicas, and a leaving member was removed as soon as it had no replica.
- **Fix:** A heartbeat reports whether its node has pins, or replicas that could still take one. The member stays until that is false or its heartbeats cease.
- **Cost:** One field in version 4; under version 3 nothing waits. An open snapshot, even an idle one, delays the end of a decommission until it closes or the node is stopped.
- **Test:** `DumpSnapshotTest.delaysTheEndOfADecommission`.

Another model tester found two remaining cases. A leaving node that paused for 6 s was removed with its pins, and so was one that
held only the dump's session. A heartbeat now also reports whether the node has pins, those of its sessions included, and such a node stays
for 60 s of silence. The leader cannot tell a pause from a stop, so stopping that node ends the decommission after 60 s instead of 4 s.
The tests are `survivesPauseOfALeavingNode` and `delaysTheDecommissionOfItsReadersNode`.
