# Concurrent deletes of large workspaces exhausted every heap

**Found by** an independent model tester of scale. Six concurrent deletes of 500,000 rows made all six 512 MB nodes exit, and again after restarts.

**Cause.** Every cascade puts tombstones on every node, and had its own windows. Admission counted only the cascades with a root on the same loop.
A queue of steps that more urgent work starved also kept every repetition of its requests, and the tombstones of ended leaderships stayed reachable from waits for overlaps.

**Fix.** [The limit on tombstones](deep-cascade-exhausted-every-heap.md), and one on unfinished steps, are for all cascades of a loop together. Roots cannot be spilled, so a
delete is refused before its commit while they fill their share. Queues drop answered requests, and an ended leadership removes its callbacks.

**Cost.** While the roots of unfinished cascades fill an eighth of the budget, as in a long outage, a small delete with children also waits, and gets 40001 after 70 s.
On a loaded machine the six deletes now completed in 115 s. One at a time, three took 21, 17 and 13 s, against 17, 14 and 12 s before, in one run each.

**Test.** `CascadeMemoryTest.tombstonesAreBounded` with 12 workspaces, and `deletesAreRefusedWhileUnfinishedRootsFillTheirMemory`.
