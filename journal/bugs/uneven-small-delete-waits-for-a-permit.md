# A small delete with an uneven tree waited for a permit (partly open)

**Found by** a model, in a review of the size estimate.

**Symptom.** While two large cascades held the permits, a delete of 100 projects waited, although they had only 7,000 tasks, of which one project had 5,020.

**Cause.** A partition with several roots multiplies its estimate by the number of partitions in which the transaction deletes rows of that table. So each has an equal part of the 32,768 steps that need no permit.

**Fix.** After a refusal, the gateway sends the commit once more, with half of those steps for the refusing partition, and equal parts of the rest for the others. The parts still add up to the threshold, so no large delete passes.

| Rejected design | Why not |
|---|---|
| The votes carry their estimates, and the gateway adds them | A transaction is committed once all have voted yes |
| Extrapolate without the largest root | A delete with one large root in each partition would get no permit |
| The permit table adds the estimates | Ordinary deletes would need partition 1, and the early votes would hold no permit |

**Cost.** A large delete in three or more partitions makes one more attempt before it waits.

**Still open.** A small delete waits if two partitions exceed their parts.

**Test.** `CascadePermitTest.smallDeleteWithAnUnevenTreeNeedsNoPermit` and `largeDeleteWithAnUnevenTreeNeedsAPermit`. `smallDeleteWithSeveralLargeBranchesNeedsNoPermit` is expected to fail.
