# One failed call ended a dump

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** A dump failed with "could not obtain a consistent snapshot" when another node paused for 12 s, or 3 s after one link was cut.
- **Cause:** Any failure of a pinned read counted as the loss of the pin.
- **Fix:** Under `retain_catalog` the read is repeated for 60 s while the holder is a member. Other readers still restart or get 40001 at once, so that a failover does not stall them.
- **Cost:** A dump reports a lost node a minute later.
- **Test:** `DumpSnapshotTest.survivesPauseThatExceedsTheRequestTimeout`.
