# One cut link kept a node from joining

**Found by** an independent model tester (operator's tools).

**Symptom.** A new node that reached every member but the metadata leader was not admitted, and no log said why.

**Cause.** The leader probes an applicant by its address, and such calls are not relayed.

**Fix.** If that probe fails, the member that forwarded the application repeats it. A failure of both is logged.

**Cost.** One new request, from cluster version 4 on.

**Test.** `ReconnectionTest.nodeJoinsWhileItsLinkToTheMetadataLeaderIsCut`.
