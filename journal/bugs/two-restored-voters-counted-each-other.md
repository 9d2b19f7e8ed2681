# Two restored voters of five counted each other's reports

**Symptom.** With D and E down, A, B and C acknowledged 100 rows. B and C were restored from earlier copies, and started with D and E. Both logged the restore, yet the count was 0.

**Cause.** `RestoreGuard` waited for the logs of a majority of the other voters, because that majority intersects every commit quorum. The intersection was the other restored voter.
With three voters that majority is all the others, and the random tests restored only one disk.

**Fix.** It waits for every other voter. A confirmed leader is still enough.

**Test.** `RaftGroupTest.restoredReplicaOfFiveVotersWaitsForTheOnlyIntactHolder`.
