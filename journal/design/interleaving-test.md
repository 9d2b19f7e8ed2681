# Comparing row locks with PostgreSQL

## Problem

Row locks must behave as PostgreSQL's: who waits, what a statement returns after its wait, and which rows remain. Scripted
tests cover the cases that their author thought of. A random test needs tens of thousands of interleavings, so it cannot
detect a wait by a timeout, and PostgreSQL itself is not deterministic once two sessions wait.

## Options

| Question | Option | Verdict |
|---|---|---|
| Who waits | No response within a timeout | A wait per case at 200 ms or more, and wrong on a loaded machine. Kept only for waits that the server does not report |
| | `pg_blocking_pids`, read twice, without blockers whose transaction has ended | Chosen. 20,000 interleavings take 4 to 5 minutes with 16 workers on a loaded machine |
| Isolation of cases | Tables for each case | DDL runs one statement at a time across the cluster; not built |
| | 14 pairs of tables, and a key range for each seed | Chosen |
| Deadlock victim | Predict it | Depends on timers in both systems; not built |
| | Run both in lockstep, turn PostgreSQL's detection off, and cancel there the session that KinDB chose | Chosen. The victim must be in PostgreSQL's cycle, and the case continues |
| Races between waiters | Allow one waiter | Loses queue order and most deadlocks; not built |
| | Ask PostgreSQL to reproduce KinDB's trace | Chosen |

## Calibration

PostgreSQL was first compared with itself. My first experiment canceled the waiters and sent them again in each order. It left 10
of 4,000 cases unexplained, because a restart is not a wakeup: a waiter whose filter the holder has falsified still follows the row
to its newest version, waits there and keeps the lock, while a restarted statement never matches the row. Plain replays, up to 300,
closed that gap: 10,000 cases, 129 explained, none unexplained.

On the release without row locks, 57 of 60 cases differed. `bench contention` found there all three known faults: workspaces over
their limit, 23505 for a task number, and tasks deleted with an "empty" project. The last needed a change: while each client removed its
task with its next request, the task was always gone before the faulty delete committed. `bench history` reported 296 violations of
mutual exclusion in 5 s.

## What it found

No run reported a wrong row or two holders of one lock, though a rule hid a wrong parent (see [Results](#results)). These were fixed:

| Defect | Frequency |
|---|---|
| Under REPEATABLE READ, inserting a key that was freed after the snapshot gave 40001 | 1 case in 200 |
| A REPEATABLE READ waiter whose row had changed kept waiting for the next holder, and could deadlock | 1 in 130 |
| `ON CONFLICT (code)` gave 23505 for the primary key after a wait, although `code` conflicted by then | 1 in 2,000 |
| An insert of a freed UNIQUE value waited for the next holder of the value's old row | 1 in 10,000 |

With a `deadlock_timeout` of 10 ms, 2 of 20,000 cases gave 40P01 for a cycle through a REPEATABLE READ waiter that failed a moment later. Such a
waiter notices its changed row within 100 ms, so the default of 1 s is not affected. The test now sets 200 ms, and the docs state the limit.

Several differences were PostgreSQL's. `FOR KEY SHARE SKIP LOCKED` waits when it follows a row to a newer version. After such a wait it
can return the old version. A second update of a child locks the parent again. After `RELEASE`, a waiter waits for the whole transaction, even if an
error then undoes the write.

## Limits

Every batch of fresh seeds has shown a few combinations that no rule covered: 13 in 6,000, then 6 in 10,000, 8 in 12,000, 7 in 20,000 and 5 in 15,000. I read each one. It became
a fix, a rule with an experiment, or a combination that is no longer drawn. The last kind is a real loss of coverage, and the conditions are
supersets: deadlocks fell from 75 to 36 in 1,000 cases, and waits from 1.36 to 1.27 in a case. A difference also ends its case, which about 3.5% of cases do.

## Results

| Seeds | Server | Statements | Waits | Explained | Unexplained |
|---|---|--:|--:|--:|--:|
| 200001 to 220000; the first 15,000 had shaped the last rules | 728d9725 | 534,369 | 25,020 | 657 | 0 |
| 300001 to 320000, not seen before | 0934e749 | 534,309 | 24,931 | 662 | 3 |
| 500001 to 520000, not seen before | da877fae | 534,999 | 24,921 | 627 | 5 |
| The same seeds, after the fix of 514150 and 515749 | 690b179c | 535,349 | 24,931 | 584 | 5 |

None of the ten got a rule:

| Seed | Cause | Outcome |
|---|---|---|
| 304695 | Under REPEATABLE READ, a new reference needed a parent in the snapshot and one in the newest state, and nothing compared the two. The seed was harmless, since only the parent's other key had changed. But the same check attached a child to a row that had taken the key of a deleted parent, and that the transaction had never read. `CHECK_OF_NEWEST_ROWS` excuses that for a plain `INSERT` | Fixed: the check locks the snapshot's parent and compares it with the newest one, at the cost of one more read |
| 311262 | `ON CONFLICT DO NOTHING` locked the conflicts of all its arbiters, and one was newer than the snapshot | Fixed: the first conflict decides, as in PostgreSQL |
| 307701 | Two sessions wait for a row whose new version fails the second one's condition. KinDB serves them in order. PostgreSQL did so in 24 of 24 runs, but let the second overtake in 24 of 24 once a third session held `FOR KEY SHARE` | Documented. The second session gets no row either way |
| 502806 | `ON CONFLICT DO NOTHING` waits for an upsert that locked the row but did not change it, and that wait closes a cycle: 40P01 | The wait is documented |
| 513267 | A block moves a row to a new primary key, then inserts and deletes a row with the old key. The commit reads only the last change of that key, takes the move for a delete, and refuses it because of the row's children | A defect, documented. Nothing is stored |
| 514150, 515749 | A `COMMIT` under REPEATABLE READ has both a deferred violation and a reference to a deleted parent. PostgreSQL reports 23503, and KinDB 40001 | Fixed. The new comparison of parents had failed the optimistic check, which skips the read that finds the violation |
| 514612 | After a wait, `FOR KEY SHARE` reaches a row that no longer matches. KinDB skips it, and PostgreSQL returns its old version | Documented |
| 500567 | Only in the second run. A `DELETE` waits for two holders. One commits a version that fails its condition, and it keeps waiting for the other, which has moved a child away | Documented. It deletes no row either way |
| 513847 | Only in the second run. A REPEATABLE READ waiter whose row has changed gets 40001 while PostgreSQL still waits for another holder | Depends on a race: a rule explained each of three repetitions |

## Removing the last differences

Documenting those cases had been the wrong answer: most had a cause in the product.

| Seed | Root cause | Fix |
|---|---|---|
| 502806 | A write's lock also delays inserts of its key, even if the statement then writes nothing | Such a lock becomes a read lock when the statement ends. Locking weakly first would cost every hot update a round trip |
| 500567 | A delete waited for ancestor locks before it evaluated its condition again. PostgreSQL meets that holder only in the cascade | It first waits as `FOR UPDATE` |
| 514612 | PostgreSQL returns the newest version under `FOR KEY SHARE` only if the writer's lock excluded key sharing | The leader remembers such writes for 5 s. A rule at the gateway ("only after a wait") would return a stale row when the writer commits during another row's wait |
| 513847 | The rule's experiment replayed the trace once, and lost a race in it | It repeats the replay. KinDB still gives the 40001 earlier than PostgreSQL |
| 307701 | PostgreSQL's order of two waiters depends on an unrelated key-share lock | KinDB keeps the order of arrival; rule `OVERTAKING_WAITER` |
| 502660 | The fix for 513267 compared a parent's original key with its key before the statement, so a second primary-key update gave 23503 | Both sides use the original key |

`CHECK_OF_NEWEST_ROWS` no longer excuses a new reference if any concurrent transaction removed a parent's key. That exposed three cases in the next run which it had been hiding.
The three `REFUSED_*` rules of the statement test now ask PostgreSQL for the cause. The run that tested them also found a false 23503 in `SET CONSTRAINTS`, after a
key under RESTRICT was deleted and inserted again.

| Seed | Root cause | Fix |
|---|---|---|
| 902456, 915758 | Under REPEATABLE READ, a parent whose key was changed and restored passed as unchanged | The remembered exclusive writes give 40001 |
| 917373 | A child with a new primary key was assumed to keep its reference | The reference is compared with the stored row's |
| 913493 | A REPEATABLE READ statement whose awaited row was deleted went on to wait for its next row | Each result is checked as it arrives |
| 1003792 | An upsert kept waiting for a row that had lost the conflicting key | The same check restarts it |
| 912173 | An upsert locked its keys in the order of the indexes | The arbiters are locked and checked first |
| 1106608, 1115950 | As 307701, but PostgreSQL's overtaking waiter keeps the lock, so the other one waits | `OVERTAKING_WAITER` also replays the trace without the key-share locks |
| 910866 | PostgreSQL sends a shared lock through the row's queue after a finished exclusive locker, so `NOWAIT` fails without a conflict | Rule `QUEUED_SHARED_LOCK`, with an experiment |

Each run has 20,000 interleavings, and followed the fixes for the one before it. Only the first had been seen.

| First seed | 500001 | 900001 | 1000001 | 1100001 | 1200001 |
|---|--:|--:|--:|--:|--:|
| **Unexplained** | 0 | 6 | 1 | 2 | 0 |
| `WAKEUP_RACE` | 140 | 139 | 207 | 140 | 133 |
| `WAKEUP_ORDER` | 33 | 37 | 39 | 34 | 24 |
| `EARLY_DEADLOCK` | 1 | 1 | 0 | 4 | 0 |
| `QUEUE_DEADLOCK` | 1 | 0 | 0 | 0 | 1 |
| `QUEUED_SHARED_LOCK` | | | 1 | 2 | 3 |
| `OVERTAKING_WAITER` | 0 | 0 | 0 | 0 | 10 |
| `IGNORED_WAIT_POLICY` | 0 | 0 | 0 | 0 | 0 |
| `AUTOCOMMIT_RESTART` | 42 | 49 | 38 | 36 | 33 |
| `ROW_IDENTITY` | 38 | 35 | 33 | 36 | 40 |
| `AUTOCOMMIT_WITHOUT_EFFECT` | 165 | 184 | 175 | 170 | 182 |
| `ORDER_OF_CHECKS` | 129 | 114 | 111 | 105 | 112 |
| `CHECK_OF_NEWEST_ROWS` | 9 | 14 | 5 | 4 | 5 |
| Explained in all | 558 | 573 | 609 | 531 | 543 |

The four unseen runs left 9 of 80,000 unexplained, so another run may well show one.

`AUTOCOMMIT_WITHOUT_EFFECT` stays by design: waiting would add a lock request to every autocommit upsert that finds a conflict. One form of `ORDER_OF_CHECKS`, a deadlock or 40001 where
PostgreSQL reports a violation, still has no experiment.

## Two more runs

Both have 20,000 unseen seeds, on three nodes with 16 partitions. The first, from 1300001, left **five** unexplained:

| Seed | Root cause | Outcome |
|---|---|---|
| 1315829 | The leader remembered a key update when it evaluated it. One that failed with 23505 gave a key-share lock 40001 after the next ordinary update | Fixed: it is recorded at the commit |
| 1300039, 1309109 | A waiter took a row that was deleted and inserted again for a new version of its row. A join paired it with a deleted child, and a `DELETE` whose condition it failed kept its lock | Fixed: the creation stamp shows the replacement, and the statement runs again |
| 1302500 | PostgreSQL locks versions, and KinDB rows. `SKIP LOCKED` skips a changed row if the snapshot's version has a holder, and gives 40001 if only the new one has | Rule `LOCKED_OLD_VERSION`, with an experiment. Matching it needs the version in every lock |
| 1311281 | PostgreSQL waits despite `SKIP LOCKED`. The rule's experiment with `FOR SHARE` gave 40001 under REPEATABLE READ | `IGNORED_WAIT_POLICY` repeats the statement at a new snapshot |

The join suggested a worse case that no seed draws, and a scripted test confirmed it: `DELETE ... WHERE id = 3 AND NOT EXISTS (child)` deleted a replacement
together with its new child, since the subquery read the old snapshot. A subquery now causes the restart too.

`ROW_IDENTITY` stays. Skipping a replacement, as PostgreSQL does, is not linearizable ([row locks](row-locks.md)). Restarting for every replacement would send each
waiter of a hot delete-and-insert row to the end of the queue, so a statement on one table still acts on a replacement that satisfies its condition.

Seeds 1300001 to 1310000 then left none unexplained, but they had shaped the fixes. The second run, from 1400001, was made once: 535,267 statements, 24,940 waits and **two** unexplained.

| Seed | Root cause | Outcome |
|---|---|---|
| 1406145 | A child had moved to another parent, and its old reverse-index entry was still stored. The old parent's cascade waited for the child's lock, although it had nothing to change, and broke it after 5 s: 40001 | Fixed after the run: a step that is stale does not wait. It still does if it arrives during a commit on that row |
| 1405007 | A `COMMIT` under REPEATABLE READ checks two deferred references. PostgreSQL gives 40001 for the first, and KinDB first waits for the second one's parent | Open. It resembles `ORDER_OF_CHECKS`, whose experiment does not confirm it |

It explained 583: `WAKEUP_RACE` 189, `AUTOCOMMIT_WITHOUT_EFFECT` 153, `ORDER_OF_CHECKS` 105, `ROW_IDENTITY` 49, `AUTOCOMMIT_RESTART` 39, `WAKEUP_ORDER` 34, `OVERTAKING_WAITER` 9,
`EARLY_DEADLOCK` 2, `CHECK_OF_NEWEST_ROWS` 2 and `QUEUED_SHARED_LOCK` 1.

A third run followed that fix, once, from 1500001: 536,351 statements, 25,132 waits, 498 explained and none unexplained. With 5, 2 and 0 in three runs, some of that zero is luck.

## Release 0.3.0

One run at commit fc5cccb5, from 9200001, had 20,000 cases, 536,924 statements and 25,674 waits. It explained 458 and left **five** unexplained. No fix was attempted.

| Seeds | Difference |
|---|---|
| 9208033, 9217553, 9218648 | After a wait under REPEATABLE READ, PostgreSQL gives 40001. KinDB gives the result of running after the holder |
| 9213292 | `SKIP LOCKED` returns a parent that PostgreSQL skips, probably because PostgreSQL checks an unchanged reference again when a block updates its row twice |
| 9213286 | Two deletes of the parents of one child give 40P01. `RowLockRecheckTest.deletesOfTwoParentsOfOneChildDoNotDeadlock` is expected to fail |
