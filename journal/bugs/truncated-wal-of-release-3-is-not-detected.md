# A truncated WAL of 0.2.0 is not detected (open)

- **Found by:** A model developer, with the fix for an [absent WAL](store-of-release-3-started-without-its-wal.md).
- **Symptom:** A WAL that 0.2.0 wrote last loses its end, after its last checkpoint and boot. While every node that saw those writes is unreachable, the node forms a majority with one that missed them, and acknowledged writes are lost.
- **Cause:** Release 0.2.0 writes no [end marker](truncated-wal-votes.md), so the store equals that of an earlier crash. The first start of this release creates the marker.
- **Rejected, not built:** Counting every store without a marker as a copy. Its replicas would wait for a majority of the others, so an intact sole voter, or an intact cluster with a node down, would be unavailable after the upgrade.
- **Test:** `DamagedStoreTest.truncatedWalOfRelease3LosesNoWrite`, an expected failure.
