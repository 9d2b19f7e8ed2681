# A delete is acknowledged when its cascade is complete

## Problem

With a `cascade_wait` of 100 ms, a large DELETE returned with a NOTICE that no ORM shows. A test application then found 18,273
of 100,000 deleted tasks in a search. Raising the default to 60 s was one line, but an audit showed that "complete" was not true,
and that a cascade could fail to end at all:

| Fault | Evidence |
|---|---|
| A cascade ignored descendants that another delete had taken | A DELETE returned without a NOTICE while 776 descendants were readable |
| A SET NULL step checked size limits, and threw on the event loop | Two of three nodes halted within 0.4 s, and three of three restarts failed, since the tombstone is durable |
| A step recognized its tombstone by index and reference id, which two foreign keys can share | A cascade waited for itself for 310 s, and blocked all DDL |

## Overlapping cascades

The audit blamed the step that finds another cascade's tombstone and counts as done. That is half of it: a tombstone
removed its own entries at once, so usually no step was sent at all. It now keeps its entries under CASCADE parents.
What the step then does had four options. I rejected three on paper, without building them.

| Option | Result |
|---|---|
| Wait for any tombstone at the row | Exact on a tree, but deadlocks on a cycle of rows. It also deadlocks without one: a level's window fills with steps that wait for tombstones whose own steps need that window |
| The older cascade takes the tombstone over | Rewrites tombstones under another catalog version, and the younger one must still wait for all of the older |
| Carry the overlaps up in step results, in memory | A lost response or a new leader forgets them, since a repeated step finds nothing |
| Replicate each overlap at a root, and let only roots wait (chosen) | No step waits for a root, so nothing deadlocks. A cascade without overlaps sends no further message |

A root waits for the transitive closure of its overlaps, and only for their *steps*. Waiting for their completion would deadlock
two cascades that overlap each other. Tombstones and steps carry the partition of their roots, because asking all 4,096
partitions for each overlap would add load just when cascades are slow. Only multi-partition deletes pay that.

The price: a small delete that overlaps a giant one waits for all of it, and its key stays reserved as long.

**What remains.** Within one cascade, a step still skips a tombstone that another path created. So tombstone T can finish while
rows below it remain, and a second delete that would have reached T through another foreign key finds nothing to wait for.
The first delete is unacknowledged until those rows are gone. In the simulator, such a second delete was acknowledged while 1,472 of 2,000 rows below T remained. Closing it means
keeping every such T until its cascade ends. Diamonds are common, so tombstones would grow with the cascade instead of its window.

The wait also skipped its leadership confirmation if it found every tombstone. A deposed leader can hold an earlier tombstone of the
same key, so it now always confirms, concurrently with the wait.

## Steps that throw

SET NULL only shortens index keys. It can lengthen a row, by stamps and by defaults of columns added since, but refusing cannot undo the
delete. So a step applies no limit. For any other exception, catching it around one step was not enough: local steps have by then changed the
shared mutation. The batch is discarded and evaluated again, first without local steps, then without the failing step. Storage errors
and violated invariants are `Error`s and still stop the node, which is right, because another replica may be intact.

A step now recognizes its tombstone by cascade and depth too. Recording the foreign key id would also have worked, but only for new tombstones;
the depth is in those of 0.1.0, so a cascade that is stuck there ends after the upgrade.

## Results

Three local nodes on a shared machine, so the times are rough. One run each, of a workspace with 50,000 tasks and 50,000 comments:

| Run | Acknowledged after | Descendants read next, through another node |
|---|---|---|
| No fault | 658 ms | 0 |
| A node killed 0.2 s into the delete | 847 ms and 1,024 ms, for two different nodes | 0 |

I also ran 0.1.0 into the self-wait and into the halt of two nodes, and started this release on its data. Both cascades ended, and the audit was clean.

Without the overlap record, 11 of the 16 cases of `CascadeAcknowledgementTest` fail.
