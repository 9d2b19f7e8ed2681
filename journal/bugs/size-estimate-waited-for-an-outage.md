# The size estimate of a small delete waited for unavailable partitions

**Found by** an independent model tester of the fixes of admission. With two of five nodes down, deletes of 400 descendants with `cascade_wait = 0` took more than 8 s.

**Cause.** The estimate skipped only the partitions that were already known to have no leader. Any other unavailable one cost a request's whole timeout, at each level.

**Fix.** After the estimate's first 3 s, a read ends as soon as its partition has no leader. A plain deadline was not used, since an earlier one admitted large deletes on overloaded nodes.

**Cost.** During an outage such a delete can still wait 3 s for its estimate. A large one whose sample is unavailable gets no permit. [A later fix](orderly-stop-leaked-cascade-permits.md) shortened the wait to 1.5 s.

**Test.** `CascadePermitTest.sizeEstimateDoesNotWaitForUnavailablePartitions`. Its first limit of 5 s also failed with the fix, since a loop admits two blocked cascades every 2 s. It has the tester's 8 s.
