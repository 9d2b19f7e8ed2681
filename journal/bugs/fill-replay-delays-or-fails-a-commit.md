# The replay of fills delays or fails a commit

Found by an independent model tester (third check of the fills), on real processes. All four bugs are regressions of [the replay](additive-block-sees-part-of-a-write.md), and all are open.
No fix was attempted: none is a small change, and [earlier changes of the replay](fill-replay-ran-inside-a-block.md) stored wrong data. The tests are in `FillReplayTest` and are expected to fail.

## An undetected deadlock

The replay waits for a row lock whose holder runs DDL, which waits for the block. After 30 s the DDL gets 55P03 and the block commits. The probable cause is that the deadlock detector has no edge for the wait for another schema change.
A fix must add that edge and let the detector end that wait. Test: `deadlockBetweenCommitAndQueuedDdlIsDetected`.

## 54000 for a single table

Other sessions update rows between two fills, and the block then adds `UNIQUE` on the first filled column. On nodes of 1 GB, 90,000 small rows commit with a replay and 150,000 without one, but 120,000 give 54000.
The probable cause is that the buffered rows fit, so `FillReplay.execute` succeeds, and their index entries exceed the limit later in the commit. A fix must count the entries during the replay, or undo a completed one.
Test: `indexEntriesOfReplayedRowsDoNotFailTheCommit`.

## A validation that was rolled back

The block validates a constraint and undoes it with `ROLLBACK TO`. A transaction between two fills violates that constraint and changes a fill's input. The validation orders it after the block, and the replayed value before it.
No remaining constraint is violated. `FillHistory` records constraints only of filled tables and since the first fill, and `prepareReversal` discards a unique key that follows the fills.
Test: `writeThatARolledBackValidationMissedReachesNoFill`.

## 40001 for a serial block

A write between two fills changes an input of only the first, and the replayed value violates a constraint or fails in an index expression. The fills' own values are serial, with the write after the block.
`FillReplay.runAttempt` fails after three attempts, instead of omitting a replay that has changed no row. Always omitting it would commit a row that is inserted between two fills with only the second.
Test: `constraintThatOnlyTheReplayViolatesDoesNotFailTheCommit`.

**Replaced.** [Implicit table locks](../design/migration-table-locks.md) have removed this mechanism and its open cases.
