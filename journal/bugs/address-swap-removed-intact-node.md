# An address swap removed an intact node

**Found by** an independent model tester (fixes of recovery). No release had this bug.

**Symptom.** Node 3 of three restarted at the address of node 1, which was down. Within 15 s every partition had two replicas, and node 1 could never start again.

**Cause.** Since the [fix for replacement nodes](replacement-node-got-no-replicas.md), the plan left out a dead member whose address a higher id had, even if that was no new member.

**Fix.** Such a member is the last choice of the plan, and stays in it if the groups would otherwise shrink.
With a spare node that was not enough: the replicas moved and the member was removed, as in 0.2.0. A member now records its change of address, and only a node that was admitted at an address replaces the member there.

**Cost.** A field of format 4; before that version only the first rule applies. A member that does not return keeps its replicas until the dead-node timeout.

**Tests.** `RepairTest.nodeKeepsItsReplicasWhenAnExistingMemberTakesItsAddress` and `nodeStaysAMemberAfterAnAddressSwapInAClusterWithASpareNode`.
