# Cascade permits did not follow their cascades when a node stopped or failed

**Found by** independent model testers of scale and of the fixes of admission.

**Symptom.** After a node restarted during two large cascades, a large delete waited on an idle cluster. In other runs, too many large deletes ran while a node failed.

**Cause.** Only the loop that had acquired a permit renewed and released it. Without that loop, the permit outlived its cascade, or ended before it.
The size estimate also skipped a partition during its election, so a large delete could look small.

**Failed attempt.** A stopping node released its permits. Its cascades then continued uncounted.

**Fix.** A root tombstone names its permit, and each of its leaders renews it. The estimate waits for a partition until that has had no leader for 1.5 s.

**Cost.** Version 4 has one more field in a tombstone. If a node fails between a grant and the commit, or between a cascade's end and the release, the permit counts for 60 s.

**Test.** `CascadePermitTest.permitsLastAsLongAsTheirCascadesAcrossRestarts` and `largeDeletesRunTwoAtATimeDuringElections`.
The first replaces a test that required the release of a running cascade's permit.
