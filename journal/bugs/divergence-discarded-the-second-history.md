# The steps for diverged replicas gave no dump

Found by an independent model tester.

**How it showed.** Two testers rolled a node back with its restart record, let it write with a third, and then started the intact node. After the documented steps no partition had a leader.

**Cause.** The intact node reveals the divergence, and its peer mark also proves the rollback. The rolled-back node discarded its store, so the second history had one voter of three.

**Fix.** A store that had passed as current stops its replicas at once, as before, but waits 5 s before it is discarded. If a heartbeat has reported a diverged replica, the node keeps the store and takes no part until it restarts. Keeping it in service was rejected: it would vote with a store that is proven stale.

One tester also saw the intact node drop its last commit without "have diverged". A commit index is stored only with the next entry or checkpoint, so after a kill that entry looks uncommitted. Storing it before each acknowledgement would add a sync to every write, and would report the loss without preventing it. The rolled-back node now logs that acknowledged writes may be lost. Nothing reports it if the peers were killed before they saved their marks, which is the stated limit of the restart rule.

**Cost.** One field of heartbeats in cluster version 6. Such a store is discarded 5 s later, and a restart in that time forgets the proof until the peer repeats it. A divergence that shows later still needs the discarded store, as the manual says.

**Test.** `DivergedRestartTest.provenRollbackKeepsTheStoreThatTheOtherHistoryNeeds` and `provenRollbackWithoutASecondHistoryInvalidatesTheStore`.
