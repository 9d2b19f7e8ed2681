# An abandoned snapshot delayed a decommission for over 60 s

**Found by** the simulator, at seed 20200140 of commit ce4e703f.

**Symptom.** A node without replicas was still decommissioning 60 s after the faults had ended. No release had this bug.

**Cause.** A decommission now waits for pinned snapshots. A pin that nobody releases, as after the crash of its reader's node, expires only after 60 s.

**Fix.** A pin that has missed two renewals, after 45 s, no longer delays a decommission. It stays readable for the full minute otherwise.

**Cost.** A dump that cannot reach a leaving node for 45 s loses its snapshot there.

**Test.** `DumpSnapshotTest.stopsDelayingADecommissionAfterItsReadersNodeCrashes` failed before the fix.
