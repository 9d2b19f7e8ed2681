# A kill during a start deleted the restart record

**Found by** an independent model tester. With one node down, a SIGKILL within milliseconds of another's start left no restart record. So that node counted as rebooted, and the two running nodes did not serve.

**Cause.** The first write of each process deleted the file, listed its directory, and only then created it again.

**Fix.** The new file is renamed over the old one. If that fails, the old one is deleted, so no stale record stays. A write in place would have let a store and its copy share one file.

**Cost.** None.

**Tests.** `VolatileDirectoryTest.fileIsCompleteAtEveryInstantOfAStart` and `failedReplacementLeavesNoStaleFile`.
