# Small trees in one commit

**Problem.** A workspace delete took ten round trips: two to count its descendants for admission, two for each of four levels. It is the request type that limits the sustained rate.
[An earlier attempt](delete-rounds.md) found no safe way to overlap the levels of a cascade, and called two round trips a level the floor.

That floor holds only for steps, which must each be durable and confirmed before the next. The count already walked the tree, and threw its result away.

| Option | Round trips for a workspace | Result |
|---|--:|---|
| Skip the count for tables whose deletes were small | 8 | Admission would depend on a guess |
| Expand the delete in its transaction, as REPEATABLE READ does | About 11 | It reads each level's entries and then its rows, both confirmed |
| Commit the root, and then send the steps of all levels at once | 7 | A step below a stale entry deletes a live row, unless a further round confirms every path first |
| Delete all found rows as roots of one transaction, and let a new child leave a tombstone | 5 | The parent of that tombstone would be gone with its entries, so a delete further up could be acknowledged too early |
| **One commit, which fails if anything differs from the search** | 5 | Chosen. No tombstone exists, so nothing has to be proved about overlaps or leaders |

## Figures

`PacketCountTest`, on 48 simulated nodes. A workspace has 56 rows. The mix has 50,000 requests/s on the congested network, where one run holds only a few such deletes.

| | Round trips | Calls that the client waits for | p50 in the mix, ms |
|---|---|---|---|
| Project | 7.2 to 4.2 | 31 to 32 | 86 to 44 |
| Workspace | 10.2 to 5.5 | 123 to 76 | 111 to 68 |

The calls fall because a SET NULL of a row that is deleted anyway disappears.

## What I learned

- **The search must see prepared entries.** The outcome of an insert waits up to 100 ms for a log entry, so a tree that had just been written always failed its commit and took steps.
- **An unavailable partition costs more.** With steps, the root's partition is enough, and the rest follows. This commit waits up to 25 s, gives 40003, and keeps its rows locked until the partition returns.
  So it is not used if the router has reason to doubt a partition, nor under a `cascade_wait` below 30 s.
- **The first attempt cannot be the search.** I wanted the ordinary commit to answer with the root's entries, so that a childless row would lose nothing. But a no vote must be replicated (I5), which costs
  the round trip that it should save. Hence a score for each table.
- **One level is not worth it.** A task would take three round trips instead of four, but two log entries in each child's partition instead of one. I did not measure that.

## Not built

- A SET NULL of a surviving row sends the whole tree to steps. The partition could evaluate it in the commit, as it does a step.
- Deletes in transaction blocks, and of several rows, still take steps.
- A move takes four round trips: the row, its old and new parents, and the commit. The old parent is known only from the row. A condition on the *values* of its references, guessed from the new parent, would save one.
