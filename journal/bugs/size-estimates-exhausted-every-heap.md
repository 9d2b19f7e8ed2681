# The size estimates of one delete exhausted every heap

**Found by** an independent model tester of the fixes of cascades.

**Symptom.** A `DELETE` of 10,000 projects in 256 partitions, whose tasks had 40 empty child tables, stopped two or three of three 512 MB nodes. Release 0.2.0 completed it.

**Cause.** Every participant ran its own estimate, which sent up to 128 reads for each foreign key at once: about 800,000 calls in all.

**Fix.** The estimates that run on a loop, and those of one delete, divide 2,048 reads for a level among them, and keep fewer ranges for the next level in proportion. An estimate counts until its last read ends.
A queue of estimates was not used, since each holds commit locks, and can take 1.5 s during an outage.

**Cost.** Concurrent estimates have smaller samples, so they misjudge uneven trees more often. Each still reads one range for each foreign key.

**Test.** `CascadePermitTest.concurrentSizeEstimatesShareALimitOnTheirReads`.
