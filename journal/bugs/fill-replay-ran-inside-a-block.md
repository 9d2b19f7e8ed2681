# The replay of fills ran inside a block

Found by an independent model tester (second check of the fills). All cases were regressions of [the replay](additive-block-sees-part-of-a-write.md) or [its first fix](fill-replay-ran-under-a-later-catalog.md).

## How it showed

| Result | Case |
|---|---|
| Wrong data | A second replay missed a row that only the first had filled, and that had left the range of an index |
| Wrong data | The replay saw a write that a read before the first DDL had missed, or that was reverted before a later fill with a join |
| Wrong data | It ignored a constraint that existed only between two fills |
| Refusal | After a replay, a query or a `ROLLBACK TO` that undid nothing made `COMMIT` give 40001 |

## Cause

A replay before DDL stored its results while the rest of the block was unknown, and later statements could invalidate them. Its conditions omitted early reads and transient constraints.

## Fix

The replay runs only at `COMMIT`, and only if the fills are the transaction's only reads of existing tables. Each catalog after the first fill contributes the constraints that must still exist.
An attempt adds the keys that it writes to the scope of the next. Any other block keeps its statements' own values and is compared, as before the replay existed.
So does one whose replay exceeds the size limit before it has changed a row.

## Failed attempt

Omitting the replay after `LOCK TABLE`, and after a unique key that was rolled back, failed `MigrationInterleavingTest`.

## Cost and still open

- More blocks can again see part of a transaction, as in 0.2.0: those that read any other table, such as a migration tool's version table, or that follow their fills with a foreign key on an added column, a `NOT VALID` check or an ordinary `UPDATE`.
- A constraint after the fills is validated before the replay, and can fail for a row that was written between them.
- After `LOCK TABLE` or `UNIQUE`, the replay locks and buffers its rows. It gives 54000 if they exceed the limit after it has stored rows of another table, or if [their index entries do](fill-replay-delays-or-fails-a-commit.md).
- A constraint that is added and dropped before a table's first fill, or on a table without fills, does not exclude the replay.

## Test

In `FillReplayTest`: `rowThatEntersAndLeavesAnIndexRangeAgreesWithTheOthers`, `writeThatAReadBeforeTheFirstDdlMissedReachesNoFill`, `fillWithAJoinAfterAConstraintAgreesWithTheFirstFill`, `statementAfterAConstraintDoesNotFailTheCommit`,
and two cases of `writeThatCannotPrecedeTheBlockReachesNoFill`. `writeBetweenTwoFillsReachesBothBeforeALockOrConstraint` and `uniqueKeyOnAFilledColumnAcceptsInsertedRows` are expected to fail.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
