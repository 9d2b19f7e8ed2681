# A chain of 100,000 rows took three minutes to delete (partly open)

**Found by** an independent model tester of limits: 178 s on three local nodes.

**Cause.** A row's children are listed in its own partition, so a chain can only be followed row by row. Each row's step then took two round trips and a sync of the log, and its result travelled back.

**Fix.** A [tree delete](../design/tree-deletes.md) follows the same entries in one unconfirmed round trip for each level, and its commit verifies them. Its limits now grow with the depth, where they ended at eight levels.
The chain took 8.3 and 10.6 s on three local nodes, and 6.6 s with a slot. That stream had all deletes in order, and an undo restored all rows in 6 s.

**Rejected on paper.**

| Option | Why not |
|---|---|
| Search ahead of a running cascade, confirm the path, and send its steps at once | It deletes only descendants. But if another cascade takes a row of the path first, nothing waits for the tombstones below it, as in [the earlier attempt](../design/delete-rounds.md). Streams also need a parent's entry before its children's |
| A search that forwards itself | Half a round trip for each row: still 115 s at the 2.3 ms of the 48 machines |
| Read the whole reverse index, and rank the list | Its cost follows the table, not the chain |

**Cost.** The search precedes the commit, so a cancel request during it now ends the statement without effect, where the delete had already committed. It takes at most a quarter of a `statement_timeout`.
A chain that then exceeds a limit, or is changed meanwhile, takes steps after a wasted search.

**Still open.** Steps remain for a chain below a wide level, in a transaction block, with concurrent writes, or beyond the pool `tree_deletes`. And one round trip for each row is 230 s at 2.3 ms.

**Tests.** `TreeDeleteTest.chainAboveTheLimitOfAShallowTreeNeedsNoStep` and the three after it. `CascadeDeadlineTest.longChainIsRemovedWithin60Seconds` uses steps, and is still expected to fail.
