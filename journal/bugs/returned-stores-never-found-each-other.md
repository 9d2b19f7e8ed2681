# Returned stores never found each other

**Found by** an independent model tester (operator's tools).

**Symptom.** All three nodes had discarded their stores. Started as additional nodes, as documented, the stores reached no leader, and the emptied nodes kept asking for `kindb init`.

**Cause.** Every process knew only the former addresses, and no member was left at any of them.

**Fix.** A node that has discarded a store passes the addresses of its callers on to each other, and asks them for admission. A member that starts at a new address calls its former one once, which covers a cluster of one node.
A node that was never a member does neither, so a stray member cannot draw it into its cluster.

**Cost.** One request at a start with a changed address.

**Test.** `ReconnectionTest.discardedStoresOfAllNodesReturnAsAdditionalNodes` failed for one node and for three before the fix.
