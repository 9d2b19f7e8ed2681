# A store of 0.2.0 started without its WAL

- **Found by:** An independent model tester (operations).
- **Symptom:** A store of 0.2.0, killed in its first run and before its first checkpoint, was upgraded without `wal/`. A single node answered with 0 of 100 rows. Two of three nodes discarded their stores, and did so again with the WAL back.
- **Cause:** Such a store has no [end marker](failed-start-spoiled-store.md), so an empty WAL passed. The new boot at position 0 then denied the writes of the first.
- **Fix:** A store that has booted, and has neither a WAL nor a marker, is invalid if the cluster image names the node as a voter. The check precedes the record of the boot.
- **Rejected:** Refusing every such store would discard the members that have never had a replica.
- **Cost:** A voter of 0.2.0 that stopped before its first write discards its empty store. If most voters of a new cluster do, it has to be created again. A WAL of 0.2.0 that is only truncated still has no marker that reveals it.
- **Remainder:** Another tester showed that a `.keep` file in `wal/` passed as a WAL. Ignoring empty files was not enough, so a file now needs a segment's name or a valid frame header.
- **Test:** `MissingWalTest.voterIsDiscardedBeforeItReachesAPeer` failed before the fix.
