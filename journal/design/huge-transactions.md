# A cascade of 500,000 rows inside its transaction

**Problem.** A cascade is expanded into its transaction if a trigger, REPEATABLE READ or a later statement needs it, and a transaction had at most 300,000 rows.

| Option | Verdict |
|---|---|
| Fire the triggers after the commit | A trigger can fail, and a committed cascade must not (I9) |
| Expand for triggers and reads, but commit only the root's tombstone | Until their steps, others could insert, update or delete descendants, whose triggers would be skipped or fire twice. Preventing that needs an ancestor check in every write to those tables. Not built |
| Divide one partition's share into several prepared transactions | Streams, backups and recovery would all have to join them. Not built |
| **One transaction, limited by memory, whose work is sliced** | Chosen |

## What each step gained

Three nodes of 8 GB with one loop each, 64 partitions, and 50,000 tasks with 450,000 comments of 100 bytes. They shared four CPUs of a machine whose load varied from 20 to 55.
These are single runs in the order of the work, and not alternated, so only the large differences count. The delete ran under REPEATABLE READ.

| Step | Keys | DELETE, s | COMMIT, s | Longest pause, ms | Result |
|---|---|--:|--:|--:|---|
| Only a higher constant | Scattered | 32.6 | 6.7 | 815 | 40001: an election lost the locks |
| Sliced passes, locks in batches, early young collections | Scattered | 22.8 | 10.8 | 503 | Committed |
| The same | Co-located | 8.7 | 8.5 | 646 | 40001. One node alone took 48 s in one task |
| No quadratic search, sliced conditions | Co-located | 9.7 | 11.6 | 710 | 40001: the last turn copied 110 MB of undo pages |
| Staged undo pages, and the sort on a worker | Co-located | 8.6 | 13.3 | 559 | Committed. Other clients waited for up to 1.8 s |
| Free heap touched in advance | Co-located | 11.0 | 9.5 | 434 | Committed, 1.1 s |

| Other case, with all steps | Time, s | Slowest request of another client, s |
|---|--:|--:|
| The tester's six scattered cases | 12 to 36, or a `COMMIT` of 6 to 21 | Not measured |
| Scattered, with a slot and a backup | 25 | 0.5 |
| Co-located, with a slot and a backup | 21 | 3.4. Two runs with a slot got 40001 before its before-images were collected in slices |
| An audit row with a `bigserial` key and `to_jsonb(OLD)` for each row | 189 | 1.3 |
| Refused on 1 GB | 0.8 and 3.1 | 0.1 |

A counter trigger took 0.25 ms for each firing, which was a round trip that confirmed the catalog version again. Without it a firing takes about 0.03 ms.

## Wrong guesses

- I expected the gateway's passes to be the whole problem. One young collection was as bad: eden has at least 35% of the heap, so it held all 600 MB of the transaction.
  A smaller eden would change every workload, and periodic collections are skipped during concurrent marking. So `YoungCollector` fills eden, and only beside a huge transaction.
- Encoding 70 MB took 1.4 s, and 0.12 s with `-XX:+AlwaysPreTouch`: the first write to a page is slow in this virtual machine. That option would make each node take its whole heap at the start, so the same thread touches 256 MB instead.
- The estimate of 400 bytes for each row was half of the real heap. The constant had hidden that, so rows beyond 300,000 count 800, and what fitted before still does.
- The existing count of a cascade's steps counts a row once for each path, so it would refuse deletes that fit. `ExpansionCounter` counts rows.
- Slicing a prepare's locks from 1,024 on delayed ordinary bulk inserts by several turns. It now starts at 16,384.

## Direct deletes

[The limit on commits](commit-memory.md) had reduced a delete in one partition of a 1 GB node to 39 MiB, since its log entry held each row. That entry rejected staging as a second path.
It needs no new format, though, and shares the pages of `SubtreeCopier`. The limit is now 78 MiB, and six concurrent deletes of 76 MiB committed. With a slot, the rows are still in the entry.
An aborted attempt leaves its void pages on disk until the retention ends.

## Cost for the mix

Before and after the sliced evaluation on the leader, which every commit passes through: `bench mix --rate 2000` for 10 s on 60,000 rows, three 1 GB nodes on 4 shared CPUs of a busy machine, three alternated runs.

| | Before | After |
|---|---|---|
| Server CPU, µs per request | 888, 967, 912 | 932, 896, 913 |
| p50, ms | 1.06, 1.51, 1.16 | 1.22, 1.16, 1.14 |
| p99, ms | 7.6, 12.4, 8.7 | 9.8, 8.6, 8.6 |

No difference shows above the variation between runs. The gateway's changes were not measured on the mix by themselves.

## What stands in the way

- A replica applies a log entry in one task: 0.5 to 1.3 s for a million deleted keys. Slicing that would expose a partial state to checkpoints, snapshots and backups.
- With a slot, the leader's last turn encodes all old rows, 150 MB here, close to the timeout of an election.
- Each audit row takes a round trip for the lock on its key, and one for `nextval`. Deferring the lock would change which statement reports a duplicate.
- The leader's limit is tested only at the commit. So a co-located delete of wide rows beside a slot is refused late.
