# A repeated init gives the cluster two ids (open)

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** After the procedure for losing every `control/image`, an added node stays unreachable. In one run with a replaced node, a valid store was discarded and no partition had a leader.
- **Cause:** `ClusterInitializer.foundCluster` draws a new id, and the replicated image keeps the old one. This is inferred from the code, and no fix was attempted.
- **Test:** None.
