# Data several times a node's memory

## Problem

With twelve times the data, the mix and the load ran at a third of their rates, although the page cache held every file.

All figures here are from 46.7 million rows in 64 partitions, which are 7 GB on a node with `--memory 2G` and three loops. The nodes and the generator shared four virtual CPUs of a busy machine.
One build took 455 and 874 µs for a request in different runs, so the shares of a profile say more than its times. Each figure is one run.

## Cause

I expected compaction and filters that no longer fit. But on one node, reads of RocksDB and their hand-offs were 60% of the mix's CPU time, and gets were 52% of the load's. Compaction was 0 to 16%.
A read that missed the block cache was made three times: the loop's probe, the worker's load, and the repetition.

## Changes

The last column divides the server's CPU time by the generator's, which did the same work in each run.

| Share of the saturated mix's CPU time, % | Probes | Loads | Repetitions | Server / generator |
|---|--:|--:|--:|--:|
| Before | 16.7 | 18.3 | 11.1 | 7.3 |
| A load returns its result, and the loads of one turn share workers | 15.0 | 23.9 | 0 | 6.3 |
| Also no probes | 0 | 32.1 | 0 | 5.2 |
| Before, with 3.7 million rows | 20.8 | 4.6 | 2.0 | 4.5 |

The last row shows that probes pay when the block cache holds most data, so `ProbePolicy` stops them only while over 30% miss. That limit is an estimate.
The two middle rows are from a prototype that gave the discarded evaluation an empty value for a miss, and I did not repeat them. Nor did I repeat the comparison of both sizes on three nodes.

[The first design](disk-reads.md) rejected returned results because they race with writes. A table of write stamps settles that with two stores for each write, and a result that it rejects is read again as before.

The load of all rows took 935 s before and 725 s afterwards, but other changes of that time are included.

## What did not help

| Idea | Result |
|---|---|
| Compact level 0 at two files instead of eight | 454 against 458 µs for a request |
| No filters in the last level | A random get took 24 and 33 µs against 30 and 34, and an absent key three times as many reads of a file. Filters and indexes are 244 MB and mostly stay cached: a get made 1.08 reads |
| An LRU cache with priority for filters; memory-mapped files | 31 and 33 µs for a get |

A get of an absent key still costs 15 µs in nine sorted runs, and gets were still 53% of a later profile of the load. Untried: RocksDB's MultiGet on the workers, and one scan for each run of ascending new keys.

## A cold cascade

[A later journal](cold-cascades.md) has what came of this.

Three nodes with one loop and 512 MB each shared four CPUs of a busy machine. They held 1.9 million rows in 32 partitions, had just restarted, and their files were dropped from the page cache ten times a second.
One idle delete of a 500,000-row tree took **60 s**, in one run. That and the benchmark's reads around it, 70 s in all, used 236 s of CPU and read 6.3 GB, although the three stores together had 1.5 GB.

| Share of one node's samples | % |
|---|--:|
| Loads on workers: gets; scans | 14; 9 |
| Gets in RocksDB on the loop | 5 |
| Compaction | 15 |
| The JIT compiler | 16 |

So the run was bound by CPU and by repeated reads, not by waiting for the disk, and a prefetch alone would not help. I infer that a block is read many times because the steps of its rows arrive in different batches, and a row's SET NULL reads it a second time.
To try, in this order: one MultiGet for a sorted batch; retaining all loads of a batch, which exceed the 32 kB of a round; and loading a row's child ranges with the row, which saves a round of loads and one evaluation.
