# A wide cascade on a slow cluster misses 60 s from its commit (open)

**Found by** an independent model tester of scale, on overloaded nodes.

**Cause.** A cascade is admitted even if the cluster cannot apply its steps in 60 s. The steps in flight are bounded by memory, so its rate is that bound divided by the latency of a step.

**Attempts**, in the simulator, on the test's 28,000 children with keys of 2 kB, steps of 5 s and a memory budget of 64 MiB:

| Change | Result |
|---|---|
| None | 81 s |
| A level's window eight times as large | 68 s |
| No limit on that window | 68 s |
| That, and slow peers no longer count as stalled | 168 s |
| Deleting the children before the commit, in the transaction | 54000 |

None was kept. The remaining bound is the memory of unfinished steps, without which [cascades stop nodes](deep-cascade-exhausted-every-heap.md).
Refusing the delete by a predicted duration would make a large parent undeletable, and still miss a cluster that slows down after the commit.
By default the delete is acknowledged only when its cascade is complete.

**Test.** `CascadeDeadlineTest.wideCascadeOnASlowClusterEndsWithin60Seconds` is expected to fail.
