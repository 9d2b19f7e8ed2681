# A small delete with an uneven tree waits for a permit (open)

**Found by** a model, in a review of the size estimate.

**Symptom.** While two large cascades hold the permits, a delete of 100 projects waits, although they have only 7,000 tasks, of which one project has 5,020.

**Cause.** A partition with several roots multiplies its estimate by the number of partitions in which the transaction deletes rows of that table.

**Not fixed.** Without that factor, a large delete that is spread evenly gets no permit. The true sum needs each vote to carry its estimate, and the gateway to decide. That was not built.

**Test.** `CascadePermitTest.smallDeleteWithAnUnevenTreeNeedsNoPermit` is expected to fail.
