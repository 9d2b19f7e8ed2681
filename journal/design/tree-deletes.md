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

## The limit of 2,048 entries was a cliff

Beside release 0.3.0 on a quiet machine, at 40,000 requests/s, the slowest cascade of a 12 s block had risen from 34 to 58 ms to 42 to 93 ms. That is one workspace delete in a hundred, so it decides the sustained rate.
I suspected the wasted search and the two counts of the admission. A trace of a delete of 1,500 rows gave them 4, 3 and 3 ms. The other 65 to 85 ms were its steps: a level of 1,024 is paced, and a new window starts with one burst at a time.

Three nodes of one loop, 256 partitions, under 8,000 requests/s of the mix on a busy machine. The variants were switched inside the processes. Each cell is the median of six deletes, in ms; a workspace has 1.7 entries for each row.

| Rows | 100 | 300 | 600 | 1,000 | 1,500 | 3,000 |
|---|--:|--:|--:|--:|--:|--:|
| One commit up to 2,048 entries | 8 | 15 | 17 | 21 | 113 | 143 |
| Always steps, without a permit | 17 | 21 | 31 | 51 | 89 | 160 |
| The same, and levels below 8,192 are not paced | 14 | 20 | 34 | 59 | 63 | 79 |
| **One commit up to 8,192 entries** | 7 | 12 | 16 | 21 | 25 | 34 |

The last row also had the higher thresholds, which a single commit does not consult. It beats even unpaced steps, which need a log entry for each level and partition, and null references of rows that are deleted next.
With the benchmark's sizes, one workspace in 200 exceeded the old limit, and one in 1,100 exceeds the new one.

The costs stay near the old ones. Only four searches of a loop have the large limit, and no tree has more than 2,048 partitions. A giant delete wastes a longer search.
The gateway builds the commit in one turn, which took 0.6 ms for each 1,000 entries.

In the mix, 14 of 100 tree commits failed and took steps, 12 of them at the stale entry of a deleted row. A condition "absent or a descendant" would save those, but they are small trees of busy tenants and far from 50 ms. I did not build it.

## Refused deletes had switched the search off

With the larger limit, workspaces of 500 rows still took 30 to 50 ms in the mix, and 17 ms in my own schema. A trace of each attempt showed why: 2,259 of 2,586 attempts on `workspaces` did not search at all.
The mix has two refused deletes of a workspace for each one that succeeds, each with two attempts, and every one lowered the table's score. `PacketCountTest` had not shown it, since it times each request type alone.

A search that ends at a blocking entry now leaves the score unchanged. In a run of the same length no attempt was skipped, and the workspaces that went in one commit rose from 65 to 419, of about 535.
A refused delete pays a round trip for each attempt's search. Of the others, 64 met the stale entry of a deleted row, and 48 that of a deleted invoice.
