# An orderly stop leaked its cascade permits

**Found by** an independent model tester of the fixes of admission. After a node restarted during two large cascades, a large delete waited on an idle cluster.

**Cause.** Only the loop that acquired a permit releases it. If its node stopped first, the permit counted until its lease of 60 s expired.

**Fix.** A stopping node releases its permits after it has handed over its leaderships.

**Cost.** A stop takes up to 1 s longer. The node's cascades continue without a permit, so more large ones can run at once. The permits of a crashed node still expire with their lease.

**Test.** `CascadePermitTest.orderlyStopReleasesPermits`.
