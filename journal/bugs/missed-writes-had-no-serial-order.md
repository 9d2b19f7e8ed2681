# Five more writes beside an online backfill had no serial order

An independent model tester found the first four, and a new generator of `MigrationInterleavingTest` the last, at seed 153.

A write that the backfill misses follows the block, so it must not depend on anything that the block replaces.

| The write | Cause | Fix |
|---|---|---|
| Read `updated_at` through a `STABLE` function | A query on the caller's snapshot recorded no read of timestamps | It does |
| Read it under `REPEATABLE READ` | That level was exempt from all claims | Its reads of timestamps count, also those before the write. It precedes the block, which repeats its backfill |
| Purged projects without a recent task, and cascaded into the backfilled table | Only direct writes counted | So do referential actions |
| Read a view that the block replaces | Changes of views were additive | They are not |
| Wrote and read before the block, and stayed idle until it had committed | Claims were checked only under a version with the unpublished column | A transaction whose written table has gained a column reads the claims, and gets 40001 |

**Rejected.** One rule for all: lock and [repeat](../design/backfill-repetition.md) at each `COMMIT` that has missed any write. On a busy table no backfill would be online, and one with a join would stop writers for a whole pass.

**Cost.** A block that replaces a view locks its altered tables for a backfill. A delete that cascades into a backfilled table waits if it has read a table that the block writes.

**Tests.** In `BackfillTimestampTest`: `concurrentWriteThatReadsATimestampFollowsTheBlock`, `repeatableReadWriterThatReadsATimestampPrecedesTheBlock` and `cascadeThatDependsOnATimestampFollowsTheBlock`.
In `TableLockRuleTest`: `writeThatReadsAReplacedViewPrecedesOrFollowsTheBlock` and `outdatedReadIsDetectedAfterTheBlockHasEnded`.
