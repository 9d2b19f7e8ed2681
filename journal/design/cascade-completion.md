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
| Replicate each overlap at a root, and let only roots wait (chosen first) | No step waits for a root, so nothing deadlocks. A cascade without overlaps sends no further message |

A root waits for the transitive closure of its overlaps, and only for their *steps*. Waiting for their completion would deadlock
two cascades that overlap each other. Tombstones and steps carry the partition of their roots, because asking all 4,096
partitions for each overlap would add load just when cascades are slow. Only multi-partition deletes pay that.

The price: a small delete that overlaps a giant one waits for all of it, and its key stays reserved as long.

**That was not enough.** A step still skipped a tombstone of its own cascade that another path had created. So tombstone T could finish while
rows below it remained, and a second delete that would have reached T through another foreign key found nothing to wait for. In the simulator it was
acknowledged while 1,472 of 2,000 rows below T remained. [The second design](#every-tombstone-waits-for-its-overlaps) closes that.

The wait also skipped its leadership confirmation if it found every tombstone. A deposed leader can hold an earlier tombstone of the
same key, so it now always confirms, concurrently with the wait.

## Every tombstone waits for its overlaps

The reported case was one of five. Each removes the only way from a live parent to unfinished work:

| What went too early | Why |
|---|---|
| A tombstone whose step met its own cascade | The reported case; also two roots of one statement |
| A tombstone whose step met another cascade | Only the root waited, so a third delete found nothing |
| The entry of such a step | Two foreign keys on the same columns share it, and the other parent needs it |
| A row whose co-located child had become a tombstone in the same log entry | The child's entry counted as removed |
| A row that its transaction had re-keyed and then deleted | It was expanded by one level, and its children became roots |

The invariant is now local: a tombstone and the entries that lead to it stay until its descendants are gone.

| Option | Result |
|---|---|
| Ranks, so that a step waits where no cycle is possible | Does nothing for the commonest diamond, a task with a project and a parent task, and the windows would need the same ranks |
| Wait for the other tombstone for a second, then skip it | A window full of such steps stalls for that second, again and again |
| One marker for each partition and cascade | Constant memory, but every delete that follows a stale entry would wait for any giant cascade |
| Every tombstone with an overlap stays, and overlaps pass upwards in step results (chosen) | I had rejected this because a repeated step finds nothing. Once entries and tombstones stay, it finds the overlap again. So the replicated record and its request are gone |

The price is memory outside the windows: up to one tombstone for each row that has a grandchild, if two paths race there. A chain already needed as much.
Three 1 GB nodes deleted a project with a binary tree of 250,000 tasks, each with a comment, in 8.9 s. An older build took 12.7 s, but these are single runs on a loaded machine.
A new leader also repeats the steps of every batch of entries that had an overlap.
A root does not wait for its own cascade before the acknowledgement, since the client waits for all roots, so a diamond adds no round trip.

Own overlaps made the wait for a multi-partition delete common: it follows every delete of a project's tasks that have subtasks. Each event loop with such a tombstone
then asked every partition. Tombstones now name the transaction's primary, which asks its participants once for all loops.

A re-keyed row now has its whole statement expanded, if it has a CASCADE parent and can have grandchildren. That makes such a delete subject to the size limit of a transaction.
A tombstone for it would be cheaper, but every check of a block's history assumes that a tombstone stands for a row with its stored keys.

An exhaustive search over all 512 graphs of three rows and 500 random ones of five, with two or three deletes and the loss of a leader's memory at any time,
found no early acknowledgement and no deadlock in 3.2 million states. Without own overlaps, 47 graphs failed; with only roots waiting, 116.
It has no windows, shared entries or local steps. `OverlapWorkload` covers those in the simulator: each of four safeguards, removed alone, is caught within 25 seeds.

My first version left a tombstone for every cycle of co-located rows, which a test of one-entry deletes caught. Tombstones that lead only to rows of their own log entry are now dropped.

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
