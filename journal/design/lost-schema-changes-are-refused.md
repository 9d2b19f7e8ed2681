# A table that has lost a schema change is refused, not repaired

## The problem

If a majority loses synced writes during DDL, which is beyond the promise, partitions end at different catalog versions. Release 0.5.0 refused the affected relations, and also repaired them:
it repeated lost rewrites from definitions that every cluster image retained, and the backfills of reverse indexes. Two known issues remained. A new column could show the bytes of an abandoned one,
and one unavailable partition blocked all writes.

## Decisions

| Part | Decision | Reason |
|---|---|---|
| Repeating a rewrite | Deleted | It converted rows whose later updates and deletes were lost, evaluated `USING` again, and omitted the rows that failed. Every image and catalog change carried its definitions, up to 64 KiB |
| Repeating a reverse index's backfill | Kept | It derives entries from stored rows, so it shows no wrong value. Without it a committed cascade either leaves orphans in a readable table or blocks the key's drop for ever, as [was found before](../bugs/cascade-through-an-incomplete-key-leaves-orphans.md) |
| A new column in an incomplete table | Refused with 55000, before any version is published | A job that failed later would leave a dropped column, which decodes the same bytes. Only a cluster with a later generation asks the partitions |
| Undoing a change that no partition has | Kept | It is the only way to keep the rows of a rewrite that a single node, or all nodes, have lost |

The change removed 270 lines of main code and added 141, of which the new check has 70.

**The cost to users.** After such a loss, a rewritten table lacks the rows of the damaged partitions, where 0.5.0 recovered most of them. In the simulator's case that is 24 of 100 rows. They come from a backup.

**Wrong guess.** The wrong values were expected to go with the repair. They came from the reuse of a column's position, which no repair touched.

## What stays open

One unavailable partition still blocks writes while the cluster decides between undoing and adopting the lost changes. Adopting at once would end that. But the absent node may have a later rewrite that no other image has,
and the writes that were acknowledged meanwhile would then be lost with the old table. `pendingAdoptionLosesNoWriteToARewriteThatOnlyTheUnavailablePartitionHas` has that case, and the reachable nodes cannot tell it from the harmless one. A wait is the safe answer.

## Tests

`noLaterColumnShowsTheValuesOfAnAbandonedOne` replaces an expected failure that demanded the abandoned column's values. Five tests of the repeated rewrite went with it, and three others now expect only the intact partitions' rows.
