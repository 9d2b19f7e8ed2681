# Steady writes failed every attempt of a migration

Found by an independent model tester.

**How it showed.** Three clients wrote a table with a `touch` trigger, 75 times a second in all. A block added and filled a column, and then set its default, dropped an old column or ran a second `UPDATE`. It got 40001 at each of three attempts, and 23502 with `SET NOT NULL`.
So did a block that inserted into a table which those writers read, with or without a trigger. All of these had finished on 0.4.0.

**Cause.** [Such a backfill is now online](timestamp-trigger-locked-a-backfill.md), and [such an insert now needs a lock](missed-write-read-the-rows-before-the-block.md). A lock that follows an online backfill fails if the table has been written, and the next attempt knew nothing of the last.

**Fix.** The failure is recorded in an internal row, and the table's next backfill locks first. Each of those migrations then finished at its second attempt, as did the same ones without a trigger, which could fail repeatedly on 0.4.0 too.

| Rejected | Why |
|---|---|
| Lock for each backfill with a trigger, as 0.4.0 did | The first recipe would not be online |
| Repeat the `UPDATE` for the missed rows, under the late lock | Its row count and `RETURNING` have been sent, and a second evaluation can differ |
| Lock after any rollback, which the catalog already shows | The retry of a cancelled backfill of a huge table would stop its writers. For the same reason, a block that took over 30 s records nothing |

**Cost.** Each online backfill reads one row of partition 1. The first attempt still fails, unless it begins with `LOCK TABLE`. If the migration is shortened to the online recipe after that failure, it locks its table once.

**Test.** `TableLockRuleTest.retryOfABlockThatConcurrentWritesHaveFailedLocksItsTable`, `retryOfASlowBlockStaysOnline`.

**Later.** The first attempt now [repeats the `UPDATE` under the lock](../design/backfill-repetition.md) after all. This fix remains for the backfills that cannot be repeated, so its tests use `RETURNING`.
