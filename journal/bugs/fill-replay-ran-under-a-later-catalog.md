# The replay of fills ran under a later catalog

Found by two independent model testers (check of the fills; histories). Most cases were regressions of 2f4df85e, [the replay](additive-block-sees-part-of-a-write.md).
A [later fix](fill-replay-ran-inside-a-block.md) removed the replays before `COMMIT`, and changed their tests.

## How it showed

Each case needs another session's write between two fills.

| Result | Case |
|---|---|
| Lost data | The replay changed a referenced key, and `ON UPDATE SET NULL` cleared an existing column of another table |
| Wrong data | It restored a reference that the block's own `ON UPDATE CASCADE` or `SET NULL` had changed |
| Wrong data | It ignored a `CHECK` or `NOT NULL` that the block had dropped since, and `to_regclass` saw later DDL |
| Refusal | It enforced a later `NOT VALID` constraint (40001), and buffered all its rows after `LOCK TABLE` (54000) |
| No replay | `ADD CHECK` validated uncorrected values (23514). A fill with `IN` on an index, or a catch-up `UPDATE` after `LOCK TABLE`, excluded it |

The developer also found that it moved a fill past a write which the block's earlier read of another table had missed.

## Cause

The replay ran at `COMMIT`, as an `UPDATE` under the final catalog, unless a known case excluded it. The second index range of a fill counted as a query.

## Fix

A replay requires that it enforces each constraint which the fills had, that no added column has ever been in a foreign key, and that no fill follows a read of another table (`TransactionSchema.needsReplay`).
Any other block is compared, as before 2f4df85e. The replay precedes each statement that locks a filled table, changes its constraints or ends those conditions, and each fill keeps its catalog.
`COMMIT` gives 40001 if `ROLLBACK TO` or an error may have left a part of a replay that cannot be repeated.

## Still open

- Fills with a foreign key on an added column can again see part of a transaction.
- A `CHECK` that precedes the fills is evaluated on the second fill's uncorrected row, and can give 23514.
- The replay waits for the lock of a row that it must correct. Skipping the row would store part of a transaction, and earlier rows are written by then, so no fallback was implemented.

## Cost

A block that alternates fills and constraints replays before each constraint, and each replay reads the ranges of all earlier fills. That was not timed.
A constraint sees the corrected values, so it can fail as it would if the other session had written first.

## Test

In `FillReplayTest`, these failed before the fix: `replayKeepsTheResultOfAReferentialAction`, `replayRunsNoReferentialAction`, `writeThatCannotPrecedeTheBlockReachesNoFill`, `fillKeepsTheCatalogOfItsStatement`,
`replayPrecedesTheDropOfACheck`, `incompleteReplayFailsTheCommit`, and five cases of `writeBetweenTwoFillsReachesBoth`.
`fillsOfAReferenceReachTheSameRows`, `checkThatPrecedesTheFillsAcceptsAnInsertedRow` and `commitDoesNotWaitForARowThatIsLockedAfterTheFills` are expected to fail.

On real processes, 328 random schedules with constraints, referential actions and savepoints were compared with the serial orders of PostgreSQL 15; 64 more, in which the writer waited, were not judged.
15 had no serial order, and had none before the replay existed (4b9b93ef) either. Two that had committed then were refused.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
