# Cascades within one partition

## Problem

The tenant layout keeps a workspace in one partition, yet sustained less than the scattered layout. A small cascade took one
replication round per level, and a large one ran on one event loop: 15 s for 500,000 rows, against a limit of 5 s.

Counted from the code; a call is one request to the partition's leader.

| Request | Calls before; now | Log entries before; now |
|---|---|---|
| Read by key, list of children | 1; 1 | 0; 0 |
| Plain insert or update, delete of a leaf | 1; 1 | 1; 1 |
| Block of an update and an insert, without [conflicts](block-patches.md) | 3; 3 | 1; 1 |
| Delete of a task or a user | 3; 1 | 2, and a cleanup; 1 |
| Delete of a project | 4; 1 | 3, and cleanups; 1 |
| Delete of a small workspace | 5; 1 | 4, and cleanups; 1 |

## Options

| Option | Result |
|---|---|
| Run the children's steps in the parent's log entry, up to a budget | Chosen. A partly done subtree is a state that a new leader already had to handle, so the driver is unchanged. I had expected it to speed up large trees too: 15.4 s became 14.2 s (single runs). Memtable deletes were a third of that profile |
| Delete key ranges if the catalog proves that all their rows are descendants | Chosen, from 1,024 rows. 2,000 rows by steps took 170 ms, and a range deletion costs its partition the cache and earlier snapshots of the range |
| Lock those ranges in the lock table | Not built. Large transactions keep only hashes of their keys. Refusing new writes and awaiting the old ones needs no lock, and cannot deadlock |
| Hash longer prefixes in the filter of pending writes | Chosen. A workspace's keys share the 14-byte prefix, so most uncached reads submitted a batch. Submitting fell from 5.4% of the mix's profile to about 3.5% (single runs). Whole-key hashes, tried first, did nothing for scans |
| No reverse index where the child's key starts with the foreign key | Not built. By count it saves 4% of the loaded keys, and an entry for 3% of the mix's inserts |
| A faster codec for uuids and composite keys | Not built. All of it was 0.4% of the profile |
| Lists in one call | They already were |

## What the proof nearly missed

- `notNull` was already true while SET NOT NULL validated the rows. A range would have removed rows without a parent. The column
  now records that state, which costs SET NOT NULL one more catalog version.
- A later version can allow such rows while the tombstone's version still forbids them. So the leader tests its fence.
- A running cascade's tombstone reserves a UNIQUE key by keeping its entry. A range would remove that entry, and the cascade could then
  delete the children of a new row with the key. Tables that are referenced through a UNIQUE key are excluded.
- A range deletion made its whole relation unreadable for earlier snapshots, which would have failed other tenants' transactions.

The simulator had no composite keys. It now draws co-located tables in two of five schemas; 320 seeds in which every schema was
co-located passed, and it catches the removal of either lock rule within 44 seeds.

## Measurements

Three alternating runs on three virtual CPUs of a loaded machine, with the generator on two others, and 340,114 rows. KinDB is bb357ef
with `--loops 1 --memory 4G` and 256 connections; "off" is that commit without the three chosen options and block patches.
PostgreSQL had three copies, 64 connections, 1 GB of shared buffers and `max_wal_size` 1500MB. Trials lasted 8 s.

| Measure | Off | On | PostgreSQL |
|---|---|---|---|
| Tree of 500,000 rows, idle, ms (range deletion) | 12,575; 13,935; 14,524 | 23; 24; 34 | 7,796; 7,780; 10,159 |
| p50 at 10,000 requests/s, ms: delete of a leaf (unchanged) | 2.8; 2.9; 4.6 | 1.6; 2.4; 2.7 | 3.7; 6.0; 4.3 |
| Delete of a task (local steps) | 5.0; 4.9; 7.9 | 2.0; 2.7; 3.0 | 3.8; 6.3; 4.7 |
| Delete of a project | 7.7; 7.6; 11.0 | 2.6; 3.7; 3.3 | 4.9; 6.8; 5.8 |
| Delete of a workspace | 10.5; 9.5; 14.9 | 2.5; 5.0; 4.1 | 7.6; 10.0; 7.6 |
| Worst p99 of any type at that rate, ms | 20; 32; 70 | 15; 21; 31 | 23; 33; 53 |
| The same at 20,000 requests/s | 48; 217; 123 | 48; 126; 99 | Beyond saturation |
| Served of 28,000 requests/s | 27,234; 24,271; 22,528 | 28,068; 23,380; 25,626 | 14,658; 13,598; 14,445 |
| Server CPU at that load, µs per request | 96; 119; 124 | 95; 124; 113 | 189; 199; 188 |

So the changes shorten the slowest requests, and their effect on CPU per request is within the noise. The sustained rate was not searched.

## What is left

A large subtree whose keys do not start with its root's key still runs on one loop. 500,000 attachments of one task took 5.1 s
(single run, cold JVM), and a tree takes about 28 µs a row.
