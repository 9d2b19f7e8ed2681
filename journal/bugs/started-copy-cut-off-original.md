# Starting a copy of a node cut off the original

**Found by** an independent model tester (operator's tools).

**Symptom.** A copy of a running node was started at another address, and discarded its store. The peers kept calling the original at the copy's address.

**Cause.** An incoming connection replaced the peer's address for good, before its store was verified.

**Fix.** When an outgoing connection ends or is refused, the address from the image or from the peer's last request to join applies again, [in turn with the announced one](peer-forgot-new-address.md).

**Cost.** None measured.

**Test.** `ReconnectionTest.peersReturnToANodeAfterACopyOfItHasConnected`.
