# Snapshots as files

## The problem

A join under load copied 13 to 21 MB/s. Replacing a node of 32 GB in ten minutes needs 53. The recipient [built SST files from pairs](catch-up.md), one replica at a time on each loop, within a quarter of a worker's time.

## What a byte costs

One partition with 2 million pairs, 131 MB raw and 106 MB as an SST file, outside the page cache. Two runs each, on a busy machine:

| Work | CPU, s |
|---|--:|
| Scan, with an array for each key and value | 1.0; 1.2 |
| Scan into direct buffers | 0.8; 1.1 |
| Scan and write an SST file, with arrays | 2.0; 2.1 |
| The same with direct buffers and 1 MiB of readahead | 1.8; 2.1 |

So a core converts about 52 MB/s, nearly all of it inside RocksDB. **I had expected cold reads to be the limit**, but elapsed time was only a tenth above CPU time: RocksDB reads ahead by itself. Direct buffers were not worth a second scan path.

## Options

| Option | Verdict |
|---|---|
| The recipient builds the files, with more workers | It needs half a core for 53 MB/s, on the one node that receives everything. A four-core node has one core beside its loops |
| Send the live SST files | They mix partitions and hold sequence numbers, and the Java API cannot ingest them |
| **The senders build the files** | Chosen. A replacement has twelve senders, and only copies. The chunks are a fifth smaller |
| Also stage the files as they are, and link them into the store | Not built. It would halve the recipient's writes. The Java API can only move a file, which the redo after a crash still needs, and a hard link of our own fails across file systems |

A file is sent while it grows, in the existing checksummed chunks. So the staging, the redo and the simulator's faults are unchanged, and the sender needs 32 MiB of temporary space for each transfer.

## Results

`scripts/measure-operations cold`: 4 GB on each of three nodes, no page cache, one run each. "Busy" is seven CPUs of a machine with a load average of 50 to 70, where the mix alone used most of them.

| Build | Machine, requests/s | Join, MB/s | Decommission, MB/s |
|---|---|--:|--:|
| Files | Busy, 1,500 | 16 | 33 |
| Also installed in steps of 2 MiB instead of 128 KiB | Busy, 1,500 | 21 | 30 |
| The same | Busy, 3,125 | 13 | 29 |
| Also 12 moves to a node instead of 8, and reading while sending | Quiet, 3,125 | 29 | 48 |

Without clients, one node filled two others at about 110 MB/s. The run of the old build on the quiet machine failed, probably on staged chunks of the new format.

A join, which has one recipient, was always slower than a decommission, which has three. I inferred that the recipient's throttle counted the syncs of its copy as work, and waited three times as long after each.
That copy is now limited only in bytes, and other work gets a third of the time instead of a quarter, since the clients' p99 was 10 ms against a limit of 50.

The final build, against the same commit with pairs and the old limits, had half the data, 500 requests/s and seven CPUs of a machine with a load average of 30. Two runs with pairs did not start, because they cannot read a staged file.

| | Files, three runs | Pairs, one run |
|---|---|--:|
| Join, MB/s | 26; 25; 34 | 25 |
| Decommission, MB/s | 40; 32; 41 | 28 |
| p99 in the join, ms | 39; 90; 52 | 58 |

**So the goal of 53 MB/s is missed, and no gain is established for a join.** My inference about the recipient's throttle is not confirmed either. These joins are only two waves of twelve moves, so a move's fixed costs and each wave's slowest sender weigh more than in a node's 256.
The next step is to time the phases of each move: waiting, sending, installing and promotion. I changed limits three times without that evidence.

Three concurrent deletes of 500,000 rows during such a join took 81, 81 and 123 s on the busy machine before these changes, and 39, 41 and 67 s on the quiet one. The promise is 60 s, so this is an open issue. Their cause was not examined.

Later journals have the causes of [the join's rate](join-rate.md) and of [the deletes' duration](cold-cascades.md).
