# The foreign keys of several rows ran at one point between their triggers

**Found by** independent model testers of [an earlier fix](early-triggers-overtook-later-ones.md). Release 0.4.0 ran all triggers after the keys.

**Symptom.** With triggers `"A"` and `z` that read the children, a DELETE of two rows fired `A A z z`, and PostgreSQL `A z A z`. In an INSERT, `z` could add an earlier row's missing parent, where PostgreSQL gives 23503.

**Cause.** The write path could run the actions and checks only for all rows together.

**Fix.** In exactly these cases, all writes are buffered as `EarlyWrites`, and each is completed between its triggers. For the other rows that is the same state as during a nested statement.
The buffer now has the action statement of each change, not of each statement. The mode that divided the triggers is gone.

| Option | Result |
|---|---|
| Refuse both cases | A counter and a numbering trigger would fail, and only a real check shows a repair |
| Row by row for every early trigger | Not built. Plain counters would pay for the refusals below, and reads of children would expand large cascades |
| Fall back to one point if rows take each other's keys | 9 of 1,600 random statements stored other rows. Now 0A000 |
| A tombstone for each row, which the next trigger expands | Quadratic: 29.7 s for 5,000 rows. The deletes after an expanded one are now expanded directly |

A comparison of 1,600 random statements and hostile triggers with PostgreSQL 15 (triggers that write the children, parents and other rows):

| | Equal | 0A000 | Another error | Other rows | Success instead of 23503 |
|---|---|---|---|---|---|
| Before | 1,428 | 57 | 10 | 62 | 43 |
| After | 1,377 | 217 | 6 | 0 | 0 |

The first version had 4 such successes. A nested update that ran row by row skipped the check of its unchanged references, since `EarlyWrites` kept only changes of keys.
The other errors are 40001 instead of 23503, under REPEATABLE READ.

**Open.** Without a later trigger that writes, an early one can still repair an earlier row's missing parent. `TriggerNameOrderTest` has the expected failure.

**Cost.** One run on one node, before and after: 0.7 and 1.0 s to insert 5,000 rows, 1.5 and 1.7 s to delete them with two children each.
PostgreSQL checks the result of an action after the keys of all rows. So such a violation gives 0A000 before the last row, also if it is real.

**Tests.** `TriggerNameOrderTest`.
