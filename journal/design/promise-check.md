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

A real power loss is not part of these runs. An import (6) has [its own](#single-features).

## Results

| Commit | Run | Faults | Result |
|---|---|--:|---|
| 40dca25c | `kindb bench history`, 240 s, 1,046 families | 11 | No violation. The slowest cascade was confirmed after 52 s, outages included |
| 40dca25c | All promises, 310 s | 13 | No violation |
| cbfc4be0 | All promises on six nodes, which forward reads; 220 s, no moves or lost disks | 13 | No violation |
| fa7061b1 | All promises, 320 s | 13 | No violation |
| 803770ad | `kindb bench history`, 240 s, 1,062 families | 9 | No violation. The slowest cascade was confirmed after 39 s |

The rates are low: a run of all promises has about 700 checked inserts, 200 races, 60 checks of rules, 10 to 15 deep cascades and a few undos. So it finds frequent faults, and the simulator has to find the rare ones.

### Single features

All ran on real nodes, on commits from 40dca25c to aeeeb061.

| Subject | Combined with | Result |
|---|---|---|
| Detached cascades: 400 of them | Racing moves, inserts, deletes and reused keys; undo; rewrites; faults; an upgrade from 0.3.0 and a node's return to it | Passed |
| Online rewrites | Writers with exact models, lock waiters, cancel requests, faults | Passed |
| Tree deletes of up to 8,000 rows | Twelve at once on nodes of 512 MB, a kill, undo | Passed |
| Undo | Random graphs; two at once with a kill; a cancel request; the archive; a restore into the middle of a cascade or an undo | Passed |
| Streams | 113 random graphs with key updates, savepoints and concurrent blocks; the consumer checks each commit | Passed |
| Import and the way back | Faults while it copies, follows and finishes | Equal tables |
| Data beyond memory; snapshots over old keys | Cascades, kills, moves, an empty disk | Passed |
| Reads during planned changes | Five joins and decommissions | No error |
| An old or empty disk whose only live peer lacks its writes | With and without a reboot | Refused until the third node returned |
| Prepared reads, projected scans, and blocks on random schemas | Compared with PostgreSQL | [One false 23505](../bugs/deferred-unique-ignored-the-blocks-cascade.md), which is fixed |

That find came from a small generator with six key values, whose statements collide often. A broader one met it once in 500 schemas.

## Tests that their authors had changed

| Test | Verdict |
|---|---|
| `StagedChangeCrashTest` | Weakened: it avoided a metadata leader that also leads partitions. That case is back, and must end with 40001 and no trace |
| `PacketCountTest` | Loosened for a real regression of speed under congestion: a read's median rose from 8.9 to 10.2 ms, and two of five windows had a p99 above the bound, at 23 and 30 ms. It now bounds all windows together at 22 ms, and each at 30 ms |
| `JobQueueTest` | Justified. The bound of 25 reads a job belonged to a design with wrong answers. 200 is above the measured 161 to 180, and far below the earlier 451 |
| `CatchUpPacingTest`, `CascadeMemoryTest`, `CopyMigrationTest`, `LostWritesTest`, the simulator's waits for moves | As strict as before, or changed with the documented behavior |

## Wrong guesses

A consumer lacked four deletes of a cycle of rows, although `kindb.cascades` was empty and it had received a later insert. They arrived within seconds.
Only `pg_current_wal_lsn()` waits for delayed deletes, as the manual says, so a marker row is no substitute for it.
