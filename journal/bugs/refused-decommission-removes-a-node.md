# A refused decommission removed a node

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** With four nodes and three replicas, `kindb decommission --node 3,4` failed for node 4, but removed node 3.
- **Cause:** The command sent one request for each id, and nothing validated the set.
- **Fix:** It first sends `StartDecommission` with all ids. The metadata leader marks them as leaving in one revision, or refuses without a change.
- **Rejected:** Validating in the command. The status does not tell a dead node from an unreachable one, and concurrent commands would race.
- **Cost:** Two request types of format 4. Until that version is active, the nodes are still accepted one at a time.
- **Test:** `ClusterAdministrationTest.refusedDecommissionRemovesNoNode`.
