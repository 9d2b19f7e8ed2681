# A refused decommission removes some of its nodes (open)

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** On four nodes, `kindb decommission --node 3,4` exits with 1 and removes node 3.
- **Cause:** `DecommissionCommand` sends one request for each node, and never validates the set. This is inferred from the code, and no fix was attempted.
- **Test:** None.
