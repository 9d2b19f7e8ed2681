# A cascade never caught up with a series of schema changes

**Found by** the generated test of functions, which created and dropped an unrelated table without a pause.

**Symptom.** On one simulated node, a committed cascade of a few rows made no progress in 300 s, and its DELETE did not return.

**Cause.** A partition refuses a step under a retired catalog version, and names the oldest that it accepts. The step then waited 20 ms for other steps
to share its request. With a version every 2 ms, the named one was always retired again. Only a step that had already been deferred once was affected,
here by two SET NULL keys of one row.

**Fix.** A refused request is sent again at once under the named version, and so is a scan of remote entries. A new version needs a round trip to each partition
and a commit, so one round trip overtakes it.

**Wrong guess.** The first test had one reference for each row, and passed on the old code.

**Test.** `CascadeBesideDdlTest`.
