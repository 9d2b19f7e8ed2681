# One failed save of the image blocked all DDL

**Found by** an independent model tester, on three nodes, with `chattr +i` on the metadata leader's `control` directory. No release has the bug.

**Symptom.** Every DDL statement timed out, also a minute after the directory was writable again. The leader kept running, and logged an internal error every 10 s.

**Cause.** `ImageCache` stopped the node only if the timer's write failed. A job's flush takes the unwritten image, so the timer had nothing to write, and each later flush yielded the stored failure.

**Fix.** Every failed write of the image stops the node, as any other failed write does. Another node then finishes the job.

**Wrong guess.** The first script showed nothing: the node exited, since the timer had written first. The job must follow another change within a second.

**Test.** `ImageStoreTest.failedFlushStopsTheNode`.
