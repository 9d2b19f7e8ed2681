# The status command needed a metadata leader

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** Through a node that reached no metadata leader, `kindb status` failed after 61 s, and did not show the nodes or their problems.
- **Cause:** The node asked the leader for the number of pending moves first, and answered nothing without it.
- **Fix:** After the 10 s of that request, the node answers with its own view and an unknown count. The command prints it, and exits with 1.
- **Cost:** The command no longer waits 60 s for an election. That of 0.2.0 prints the unknown count as -1.
- **Test:** `ClusterAdministrationTest.statusListsTheNodesWithoutAMetadataLeader`.
