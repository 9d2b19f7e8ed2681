# A start without the WAL spoiled the store

**Found by** an independent model tester (operations).

**Symptom.** Two of three nodes in their first run started once without `wal/`. With the WAL back, both discarded their complete stores again, and the cluster stayed unavailable.

**Cause.** The first boot starts at position 0, so an empty WAL passed. The start recorded a second boot at 0, which says that the first one wrote nothing.

**Fix.** The [end marker](truncated-wal-votes.md) refuses the WAL before the boot is recorded. Three other absent files were also taken for a new store and written again: `replication/boots`,
`replication/identity` together with it, and all of `control/`. Each now makes a store that has a WAL invalid, with its files unchanged.

**Cost.** None beyond the marker's.

**Test.** `DamagedStoreTest.storeServesAgainOnceItsMissingFilesAreBack`.
