# A lost release kept a cascade permit for 60 s

**Found by** an independent model tester of the fixes of cascades.

**Symptom.** After a series of node faults, large deletes stalled for 27 to 38 s. Three runs with one restart each did not repeat that.

**Cause.** Only a release or the end of the lease removed a holder. A release is lost if its sender fails, and a delayed renewal can undo it. The simulator shows such a stall. The tester's run was not traced.

**Fix.** The permit table asks a partition that has not renewed for 2 s, and removes it if its leader has no vote or root with that permit. A gateway has no successor, so its lease is 10 s.
A shorter lease for partitions would admit further large deletes during an outage.

**Cost.** One more request in version 4. A gateway that is paused for over 10 s between its grant and its commit lets one more large delete start.

**Test.** `CascadePermitTest.lostReleasesDoNotDelayADeleteOnAnIdleCluster`, and `CascadePermitTableTest`.
