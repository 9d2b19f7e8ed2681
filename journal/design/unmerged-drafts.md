# Three drafts that are in the history, but not in the product

Each is one commit, merged without its changes. `git cherry-pick` applies it.

| Commit | Draft | State |
|---|---|---|
| 41394d10 | Continuous backup, S3 and point-in-time restore | An earlier state passed 80 simulator seeds, 40 of them with a restore. No result on real processes is recorded |
| 17a44d1e | Bounded restarts of reads, confirmation beside the read, and lists that the index's leader forwards | A busy list fell from 8.5 s to 0.11 s. A read takes one round, a list two and a move four. Seven mutations are caught. 21 of 450 tests failed, at least some on reads of entry keys by key; the fix is not verified |
| e5a2c696 | One stream for each pair of nodes, and one pacing controller | `PendingDeleteRowTest`, `LostWaiterSnapshotTest` and one more test fail with it. It ran on 48 machines, but the generators' result files were lost |

**What failed.** The 48 machines were released before anyone had checked that the generators' files had been copied. Summarize results on the generators, and check the copy first.
