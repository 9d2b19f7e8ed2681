# One queue for triggers and foreign keys

**Problem.** Release 0.5.0 ran all referential actions of a statement first, in waves, and fired their triggers afterwards. Four classes then emulated or refused whatever could observe that order. Four known wrong results remained, the manual listed eight refusals, and 33 bugs named triggers. Each fix had added a case.

## What PostgreSQL 15 does

Read in `trigger.c` and `ri_triggers.c`, and confirmed by the comparison below.

- A foreign key is an AFTER trigger. A row queues its triggers by name: `RI_ConstraintTrigger_a_*` for the referenced side, and then `_c_*` for its own references.
- An action is an UPDATE or DELETE that does not open a queue of its own. Its BEFORE triggers fire at once, and its other events go to the end of the same queue. So a cascade is breadth first.
- A check skips a row that has been written again, and an update of an uncommitted row checks all its references.
- An action's BEFORE STATEMENT triggers fire once for each table and event. Its AFTER STATEMENT event cancels the previous one. Both start again once a trigger has read the transition tables.

## Options

| Option | Verdict |
|---|---|
| Each action as a nested SQL statement | Exact, but two round trips for each parent and foreign key. Not built |
| Waves, with the triggers between them | Still wrong for a trigger that reads its siblings, or moves a child. Not built |
| **Events at their turns, on rows that are prefetched and locked for 1,024 events** | Chosen. A locked parent gains no child, so an event only merges the prefetched rows with the buffer |

The queue needs no entry for a row without triggers: the statement's list of writes is the queue, and actions append to it.

A delete with an audit trigger on its root must keep its tombstone, and so its unlimited cascade. Yet a trigger that reads the children must see exactly one level removed.

| Option | Verdict |
|---|---|
| Decide from the functions' text | `EXECUTE` may use any table, so generic audit triggers would limit every cascade |
| Use tombstones, and restart when a trigger observes them | Exact, but the common observer would consume sequence values twice |
| **Postpone the events until a trigger's statement uses their tables** | Chosen. Only a first use through `EXECUTE`, inside a savepoint or a nested call, restarts the statement |

## Three rules stay KinDB's own

A trigger that does nothing must not change a result, so the queue keeps the documented rules of statements without triggers. `RandomTriggerTest.emptyTriggersChangeNoResult` tests that.

| Rule | In the queue |
|---|---|
| RESTRICT always refuses, and NO ACTION always allows, a reference that another action removes | The events remember which references actions have removed |
| Keys may be shifted and exchanged | Sequential actions would move the children of key 1 to 2, and then all of them to 3. An action skips the rows that have followed another parent |
| A reference to a key that the statement removes gets the action | The first version was exact, and gave PostgreSQL's 23503 when a check overtook the action. Programs that ran on 0.5.0 would have failed |

## Lines

The first commit removed 1,491 lines of main code and added 1,851. `ActionFirings`, `EarlyTriggers`, `LateTriggerCheck` and `ActionLog` were 679 of the removed ones; the provisional changes of streams and the separation of early writes went too.
The estimate of 500 new lines was wrong: it counted neither the prefetching nor those three rules.

## What it costs users

- An AFTER trigger no longer sees its whole cascade done. It sees what it would in PostgreSQL, including that system's 23503 for a second update of a row whose parent awaits its cascade.
- If a root's trigger uses a child table, even one that only blocks, the cascade runs inside the transaction.
- An exchange of keys that children hold in their own unique keys can give 23505 if a trigger uses those children meanwhile. PostgreSQL refuses every exchange.
- A statement that violates a foreign key fires the triggers of its earlier rows first.

## Speed and memory

One node with `--memory 6G` on three CPUs of a busy machine. One DELETE cascades to 25,000 tasks and 225,000 comments of 100 bytes, and each fires an audit insert. Three alternated runs.

| | 0.5.0 | The queue |
|---|---|---|
| DELETE in a block, third repetition, s | 11.2, 11.5, 10.3 | 9.5, 10.2, 9.5 |
| DELETE with its commit, s | 17.0, 19.6, 17.8 | 14.0, 15.0, 14.1 |
| CPU time of that, s | 26.6, 29.8, 27.7 | 21.5, 23.5, 21.7 |
| Highest live heap of full collections every 1.5 s, MB | 351, 351, 351 | 364, 362, 335 |

The first version took 12.2 s against 11.1 s in a single disturbed run. It passed the cascaded deletes through the checks of early writes, although their rows were locked and they take no key.
The extra heap was the list of all writes and the hashes of the finished `ExpansionCounter`. Both are now released, and one further run had 349 MB.


## The comparison with PostgreSQL 15

`RandomTriggerTest` with 4,200 seeds from 10,000 on. A case is one committed transaction, whose results, tables and log of firings are compared. Partial indexes make PostgreSQL visit rows in key order.

| Result | Cases |
|---|--:|
| The same results and rows | 77,101 |
| The same SQLSTATE | 27,518 |
| 0A000, in a schema whose trigger can prevent an action | 278 |
| PostgreSQL's check overtakes an action and gives 23503, by the third rule above | 63 |
| Another of the statement's data errors | 17 |
| A tie in the generator's `ORDER BY`, since corrected | 1 |

In 660 of those seeds, PostgreSQL had stored an orphan or failed in each of the 36 refused cases, and all 13 overtaking checks were on self-references. The other cases of these classes were not inspected.
The generator omits blocking references beside actions, shifted keys, COPY and TRUNCATE. The first two are compared with KinDB without triggers instead: 35,000 cases had no other difference than seven choices among data errors.

**Wrong guesses.** I expected many differences, but after the third rule the generator found none in the product. An independent model tester found [one](../bugs/stable-trigger-of-an-action-saw-the-deleted-parent.md) that it could not generate.
A first long run hung in PostgreSQL, since a trigger that changes keys can make a cycle of actions endless. The test now skips a case that takes PostgreSQL 3 s.
