# A peer forgot the new address of a node

**Found by** an independent model tester (fixes of recovery). No release had this bug.

**Symptom.** With one node of three down, another restarted at a new address, and its former address dropped all packets. The two running nodes formed no majority.

**Cause.** Since the [fix for started copies](started-copy-cut-off-original.md), the end of any outgoing connection discarded the announced address. That included the timeout of an attempt at the former address.

**Fix.** Both addresses are kept. A failure at the current one switches to the other.

**Cost.** While a node with two known addresses is down, every second attempt goes to the wrong one.

**Test.** `SimulationTest.lateFailureAtAFormerAddressKeepsTheAnnouncedAddress` and `announcedAddressIsTriedAgainAfterTheAssignedOneFails`.
