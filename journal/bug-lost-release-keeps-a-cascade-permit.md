# A lost release keeps a cascade permit for 60 s (open)

**Found by** an independent model tester of the fixes of cascades.

**Symptom.** After a series of node faults, large deletes stalled for 27 to 38 s. Three runs with one restart each did not repeat that.

**Cause.** Probably the lease: a holder that fails before its release arrives keeps its permit for 60 s. The simulator shows such a stall when releases are lost. The tester's run was not traced.

**Not fixed.** The lease covers the election of a root's next leader. A shorter one would admit further large deletes during an outage, and was not tried.

**Test.** `CascadePermitTest.lostReleasesDoNotDelayADeleteOnAnIdleCluster` is expected to fail.
