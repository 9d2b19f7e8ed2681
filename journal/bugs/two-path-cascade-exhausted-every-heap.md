# A cascade with two paths to its rows exhausted every heap

**Found by** an independent model tester of cascades. Each of 1,000,000 comments referenced its workspace and the comment that it replied to. The delete of the
workspace made all three 1 GB nodes exit, and again after restarts.

**Cause.** A step that meets another tombstone of its own cascade keeps its sender until the root has finished. Those tombstones were outside every window, and
each kept the keys of the entries that it had not removed yet.

**Fix.** Above a quarter of [the limit](deep-cascade-exhausted-every-heap.md), such a tombstone moves to a queue in storage. No tombstone keeps keys: it reads its
child ranges again when its overlaps have finished.

**Cost.** That second read, and the writes of the queue. The delete took 21 s on a loaded machine, and no node exited.

**Test.** `CascadeMemoryTest.tombstonesAreBounded`, in the cases with two paths.
