# The first base of a backup could miss a write

## Symptom

Seed 229 of the scenario `BACKUP` restored a row without its index entries. The source had deleted it 80 ms after inserting it, both just as the backup started. The 47 earlier restores had passed, and so had 228 seeds.

## Cause

A restore loads a base, and replays the log after the timestamp S at which the chain ended when the base began. So each partition's copy must have every entry up to S.
For a later base, S is the end of an archived interval, which every leader has closed. For the first, S was merely drawn. An entry that was stamped before S, and applied after the copy, was in neither.
Here it was the outcome of the insert: the restored cluster recovered that transaction after it had replayed the delete. The check of offsets starts at S too, so it saw no gap.

## Fix

The first base waits for the first interval, which follows at once. Awaiting the proposals inside the copy would also work, but that promise never completes if the leadership ends, and the copy has no timeout.

`PointInTimeRestoreTest` slows the two nodes outside the metadata group, and inserts a row each millisecond while the backup starts. Before the fix, two of its four seeds restored 999 of 1,000 rows.

## Why it was rare

The entry must stay unapplied for two metadata commits and a call. In the other seeds both groups have the same disks and network.
