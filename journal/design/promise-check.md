# Checking each promise against recorded clients

**Problem.** Tests by a feature's author passed while independent tests later found 115 bugs. The simulator also replaces the network, the disk and the wire protocol.
So a tester who wrote none of the code listed the promises, and checked them on unchanged processes.

## Method

Four nodes of 768 MB with 12 or 16 partitions, and all clients, share three CPUs of a busy machine. Faults follow each other after 3 to 7 s.

| Fault | How |
|---|---|
| Kill, stop | SIGKILL of one or all nodes; SIGTERM |
| Pause | SIGSTOP for up to 7 s, and series of shorter ones on several nodes |
| Cut | Dropped packets between one pair, around one node, or between two halves, for 2 to 9 s |
| Reboot | SIGKILL of one or all nodes, and the loss of their restart records. Unsynced writes survive, so it is no power loss |
| Old disk | A node's files return to their state of 7 s earlier, while a peer has been cut off from the last 5 s of writes |
| Empty disk, moves | A deleted data directory; a join whose node is killed, with a decommission |
| DDL | Columns, indexes, online rewrites and changes of foreign keys, throughout |

One run is `kindb bench history`. The other has 22 clients that were written for this check, beside a continuous backup and a PostgreSQL 15 subscriber that enforces the foreign keys.

| Promise | Source | Check of the record |
|---|---|---|
| Saved writes survive | Brief; [1](../../docs/guarantees.md), 11 | Each acknowledged insert is read at once through any node, and at the end. `SAVED_WRITES` |
| A refusal has no effect; a transaction is whole | Responses | No refused insert exists. Transfers keep their sum in scans, cursors and REPEATABLE READ. `ATOMICITY`, `REFUSAL_CHANGES_NOTHING` |
| No read is stale, also during a move | Brief; 1, 5 | Each list of children is a state of its single writer, between the last acknowledged and the last started write. Sequence values increase |
| A delete and a restricting insert never both succeed | Brief; 2 | Races up to three levels above the reference. The final rows agree with both responses. `RESTRICT` |
| A cascade completes in 60 s, admits no new child, and removes only descendants for good | Brief; 3 | Up to 28 threads of 30 replies, beside moves, inserts, overlapping deletes and reused keys, equal a model at the acknowledgement. The five cascade rules |
| No node enforces an old rule | Brief; 4 | After each added, changed, dropped or failed foreign key, statements through random nodes follow it. `CURRENT_RULES` |
| A slot has every change, in the order of the foreign keys | 7 | The subscriber never violates a key or the sum, and ends with equal tables |
| A restore equals the cluster at its time | 8 | Two random times have the inserts acknowledged before them and none started after them, within 500 ms, and whole tenants. The last time has equal tables |
| An undo restores its delete | 9 | The rows and references equal those before the delete |
| No trigger is skipped or repeated | 10 | One audit row for each inserted and each cascaded row |
| Replicas and indexes agree | 5 | `kindb check`, also on each restored cluster |

An import (6) and a real power loss are not part of these runs.

## Results

| Commit | Run | Faults | Result |
|---|---|--:|---|
| 40dca25c | `kindb bench history`, 240 s, 1,046 families | 11 | No violation. The slowest cascade was confirmed after 52 s, outages included |
| 40dca25c | All promises, 310 s | 13 | No violation |

## Tests that their authors had changed

| Test | Verdict |
|---|---|
| `StagedChangeCrashTest` | Weakened: it avoided a metadata leader that also leads partitions. That case is back, and must end with 40001 and no trace |
| `PacketCountTest` | Loosened for a real regression of speed under congestion: a read's median rose from 8.9 to 10.2 ms, and two of five windows had a p99 above the bound, at 23 and 30 ms |
| `JobQueueTest` | Justified. The bound of 25 reads a job belonged to a design with wrong answers. 200 is above the measured 161 to 180, and far below the earlier 451 |
| `CatchUpPacingTest`, `CascadeMemoryTest`, `CopyMigrationTest`, `LostWritesTest`, the simulator's waits for moves | As strict as before, or changed with the documented behavior |

## Wrong guesses

A consumer lacked four deletes of a cycle of rows, although `kindb.cascades` was empty and it had received a later insert. They arrived within seconds.
Only `pg_current_wal_lsn()` waits for delayed deletes, as the manual says, so a marker row is no substitute for it.
