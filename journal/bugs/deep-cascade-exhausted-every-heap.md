# One delete of a deep and wide tree exhausted every heap

**Found by** two independent model testers, of cascades and of stress. A delete of 10,000 threads of 100 comments, or of 5,000 chains of 100 rows,
made all three 1 GB nodes exit with `OutOfMemoryError`, and again after each restart.

**Cause.** A tombstone stays until its subtree is gone. The windows bounded the tombstones of one depth, and nothing bounded their sum. They were in the heap of
every replica, and a new leader started all of them.

**Fix.** A loop's leaders keep tombstones in the heap up to an eighth of the memory budget, and [spill](../../docs/internals/partitions.md#spilled-tombstones) the others to queues in storage.
A new leader also spills what it inherits, so a store from the crash loop opens and finishes once all nodes are upgraded.

Rejected without an implementation:

| Design | Why not |
|---|---|
| Depth first, in the heap | One path still needs memory for its depth, and tombstones that wait for overlaps are on no path |
| Evicting waiting tombstones, and loading them for each poll | A chain would finish one level for each polling cycle |
| Entries as reference counts | Cycles of rows never reach zero |

**Cost.** Three effects and three fields in cluster version 4; a cluster in version 3 has no bound. A cascade that has spilled is acknowledged only when every partition has answered twice.
While a partition has spilled tombstones, a lookup of an absent row takes one more read of storage, which can block the loop.
With 64 partitions on a loaded machine, the two deletes took 37 and 24 s, and no node exited. A store of 1,000,000 comments on which 0.2.0 had exited four times finished
64 s after the upgrade, with at most 126 MiB of live heap in the samples; one with two paths took 56 s and 164 MiB. [Performance](../design/earlier-release-figures.md#large-cascades) has the heap of other trees.

**Test.** `CascadeMemoryTest.tombstonesAreBounded` and `upgradeSpillsTheTombstonesOfTheOldVersion`. Two thirds of the simulator's seeds have a limit of a few tombstones or less.
