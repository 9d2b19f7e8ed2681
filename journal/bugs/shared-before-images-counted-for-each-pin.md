# A few concurrent snapshots filled their memory class

**Found by** an independent model tester (fixes of memory and dumps).

**Symptom.** On a 512 MB node with 1,000 updates of 1 kB rows a second, 12 of 20 read-only REPEATABLE READ blocks got 40001. Beside 12 such blocks, a dump failed.

**Cause.** [The reservation of pins](pinned-before-images-exhaust-heap.md) counted a before-image for each pin, although the pins share its arrays.

**Fix.** Pins share one copy of each change, which has a reference count. The copy is reserved once, and each pin adds only its map entry of 40 bytes.

**Cost.** Two more fields in each decoded change. A pin that does not fit is still refused and not repeated, so its dump fails when it needs an expired version.

**Tests.** `PinnedSnapshotMemoryTest.countsASharedBeforeImageOnceUntilItsLastSnapshotEnds` failed before the fix.
