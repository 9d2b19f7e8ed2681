# A leadership transfer lost the rows of a removed range

- **Found by:** The model developer of [retained states](../design/retained-states.md), who left an expected failure.
- **Symptom:** A reader got 40001 if, in its snapshot's first second, a cascade removed a key range and that partition's leadership was transferred.
- **Cause:** Only the old leader had the storage snapshot with those rows.
- **Fix:** A leader postpones a transfer while a retained state precedes a range removal, and removes no subtree meanwhile.
- **Rejected without a trial:** A storage snapshot on every follower, which a replica that has just moved would lack. Pins at the former leader, which would have to follow the successor's commits.
- **Cost:** Such a transfer, and the partition's next large co-located cascades, wait for about 3 to 5 s. A dropped table or index counts as a range too. A stopping node waits [7 s](postponed-transfer-never-happened.md) for its handovers instead of 2.
- **Open:** The delay ends after 5 s, so that a degraded node still gives up the partition. A wide cascade that keeps removing ranges of entries beside new snapshots can outlast it (`RetainedStateTest.continuedRangeRemovalsEndNoSnapshotAtATransfer`). So can over 4 MiB of single rows, as before.
- **Later attempt:** Fewer than 4 MiB of single rows end a snapshot too, once the event loop has evicted their before-images (`RetainedStateTest.evictedVersionsEndNoSnapshotAtATransfer`, an expected failure).
  Postponing the transfer for every retained state that the history no longer covers made that test pass. But beside continued updates and one snapshot in each 1.6 s, the transfer waited the whole 5 s, and the newest snapshot was still lost.
  That is the state of an overloaded node, which must shed its leaderships, so the rule was not kept. Waiting without a limit would [stop the transfers](postponed-transfer-never-happened.md). The guarantee now names the eviction, repeated `TRUNCATE` and elections.
- **Test:** `YoungSnapshotTest.transactionsOutlastRangeRemovalsAndTransfers`. Its first version passed without the fix: the delete's own commit removed some of its 1,100 rows, and too few remained for a range.
  `RetainedStateTest.transferAwaitsThePinOfARetainedRange` covers the delay. `retainedStateFollowsALeadershipTransfer` stays an expected failure, since it shows the transfer that follows the 5 s.
