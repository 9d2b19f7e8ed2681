# A decommissioned node exited without draining its clients

- **Found by:** An independent model tester (failures under load).
- **Symptom:** Of 32 clients that inserted through the node, 11 to 13 lost their connection after their row had committed. `/ready` answered 200 until 0.2 s before the exit.
- **Cause:** Only SIGTERM ran the drain.
- **Fix:** `/ready` fails once the node sees itself as leaving. When it has no replica or pinned snapshot, and at least 10 s have passed, it runs the drain of SIGTERM. Its heartbeat reports `servesReads` until that has ended, and the metadata leader already waited for that flag, so no message changed.
- **Rejected, not built:** Draining after the removal is one line. But the cluster frees a removed node's advisory locks, while their sessions would run for five more seconds. Draining at the start of the decommission would end the dumps that it is meant to wait for.
- **Cost:** A decommission takes at least 10 s. A load balancer that needs longer sees refused connections, but no unknown outcome.
- **Test:** `ClientDrainTest` stops a real node in both ways, with an idle session, a transaction that commits during the drain, and one that outlasts it with a lock.
