# One online backfill, and a table lock for everything else

## Problem

PostgreSQL's DDL locks its table, so a migration sees all or none of each concurrent transaction. KinDB let writers continue, and each statement of a migration had its own snapshot.
Three mechanisms then answered "did someone write after my read?":

| Mechanism | What it did | Where it failed |
|---|---|---|
| Validation | A block that was not additive scanned its tables at `COMMIT` | Under traffic it always gave 40001, after all its work |
| Comparison | Two backfills or copies compared their inputs at both snapshots | Inserted rows, other tables, a backfill beside a copy, lost snapshots |
| Replay | `COMMIT` evaluated all backfills again for the changed rows | Five groups of conditions switched it off silently, even a read of the migration tool's version table |

Nine known issues remained, three of them wrong results. [The history](../bugs/additive-block-sees-part-of-a-write.md) has each repair.
Once a client has seen one read, a write before the next can only be delayed, refused or hidden. All the repairs tried to hide it.

## Options

| Option | Result |
|---|---|
| Widen the replay | It cannot cover a query, whose result the client already has |
| Lock at every access, as PostgreSQL does | Simplest, but the most common migration, `ADD COLUMN` and one `UPDATE`, would stop writers for its whole duration |
| Validate every block with two accesses | Starves under traffic |
| Keep one backfill online, and lock otherwise | Chosen |

One backfill reads one snapshot, and an additive block leaves later writes their meaning, so they are ordered after it. The block cannot know at the backfill what will follow.
So a second access, or DDL that is not additive, locks then and verifies that nothing was written since. Without that, a backfill and `DROP COLUMN` lose writes.

## Decisions

- **The plan decides, not the reads.** A hook on the first read would come after a `REPEATABLE READ` snapshot, or after a statement has sent rows or consumed `COPY` input.
  The plan's tables are known before the statement starts, so the attempt has no migration code at all. The price is a needless lock for a delete that reaches no row of the altered table.
- **Verification moved from `COMMIT` to the lock.** That removed the classification of a block's writes, and two checks that turned 23505 and 23503 into 40001: under the lock those violations are real.
- **A delete counts as a write.** A delete after a backfill was ignored if the block had read the table only as that statement's target. Under traffic an update fails the block anyway.
- **`ROLLBACK TO` keeps an implicit lock** on a table whose DDL precedes the savepoint. Otherwise a framework's savepoints would reopen the gap.
- **A type change with a rewrite is never additive.** On a column that the block had added it was, although `USING` reads the other columns at a later time than the backfill.
- **A blocked batch keeps its values.** It used to evaluate its rows again after the wait, and so saw the holder's update but not its insert.

## Waiting for open writers

A lock is a catalog version, and fails every open transaction that has written the table. With implicit locks, that would hit ordinary applications.

| Option | Result |
|---|---|
| Wait for the current lock holders, then publish | New ones start meanwhile, so under traffic some always fail |
| A catalog state that admits only earlier writers | One more rollout and a stored format, and it still needs a query for the end of those writers |
| Ask every event loop to admit no new writer, and poll it | Chosen. It is advisory, so a lost message or node costs only a 40001 from the epoch |

The wait is bounded at 5 s, because new writers queue behind it. A writer that itself waits for the migration is not awaited.

Eight pgbench clients ran blocks that update one of 10,000 rows and stay open for 50 ms. Five migrations replaced the updated column under `LOCK TABLE`.
Three nodes shared three CPUs of a loaded machine, in three alternating runs of 45 s. No increment was lost in any run.

| | Failed transactions | Committed transactions | One migration |
|---|---|---|---|
| Release 0.3.0 | 18, 19, 21 | 1,375 to 1,660 | 0.8 to 11.0 s |
| With the wait, and batches under the lock | 0, 0, 0 | 4,264 to 4,414 | 0.8 to 2.3 s |

The two changes were not timed separately. On 0.3.0 the five migrations outlasted the load, so the last had little or none.

## Backfills under the lock

Batches run under the shared catalog with the block's read-only tables writable. A batch also omits the lock and the condition on a parent that its block has locked, since the block's commit verifies that lock.
Committing batches under the block's own lock owner was rejected after reading the partition's code: a new leader attributes a prepared commit's row locks to that owner, and would release the block's locks with the batch.

## Queued DDL

A block that waited for the DDL lock while it held row locks gave up after 30 s, deadlock or not. It now takes part in the search by which a migration already ended the schema waits behind its own wait.

## Evidence

`MigrationInterleavingTest` now draws joins, subqueries, queries, copies, savepoints, constraints and rewrites among up to four backfills, which the replay had to exclude. Each of its two generators passed seeds 5,000,000 to 5,019,999.
`FlywayMigrationTest` failed none of 19,675 requests, with 62,000 tasks at 500 requests a second.

The simulator catches the removal of the verification at seed 5. Removing the lock at DDL that is not additive survived 150 seeds, so it is not in the list of mutations:
the simulator's migration always has a later `UPDATE`, which locks and verifies too. `TableLockRuleTest` asserts that clause.
