# Why a join copied 29 MB/s

[Three changes of limits](snapshot-files.md) had not helped. This time both nodes logged each snapshot's duration, and RocksDB logged its compactions and ingestions.

## Findings

| Evidence | Cause | Change |
|---|---|---|
| Of the first twelve moves, two nodes sent eleven | Moves started in the order of the groups, and consecutive groups have one leader. On a large cluster a leader has runs of twelve, so one node would send everything | The scheduler alternates between the senders |
| A sender's loops had unequal numbers of transfers | Each loop had its own throttle | One budget for the node |
| An installation took 1 s at first, and up to 33 s later. After the first two snapshots, every file was ingested into level 0 | See below | The group is read from the disk before it is cleared |
| After a sender removed one replica, a compaction rewrote 823 MB of its 1.1 GB, and then again | The file with the range deletion also held the checkpoint's images, so it spanned nearly all keys. RocksDB cuts a file only where it overlaps 1.6 GB of the next level | `max_compaction_bytes` is 256 MiB. The largest compaction of the next run read 298 MB |
| A third of an export's CPU time was in `pread` | One call for each block | 128 KiB of readahead |
| A sender delivered 20 MB/s, although a core converts 50 | The throttle counts elapsed time, which doubles beside compactions | Half of the time instead of a third, and at least 8 MiB/s for each loop instead of 4 |

**The range deletion of an empty group.** Before an installation the recipient deletes the group's old keys: singly if they are few, and otherwise as a range. It loaded the first keys with one reader, and counted them with another.
That had worked until [`ProbePolicy`](large-data.md) stopped probing the block cache on cold nodes. The second reader then missed, so every empty group got a range deletion.
That forced a flush, kept the ingested files out of the last level, and had each byte compacted two or three times. Installations then waited for level 0. Now all files enter the last level, and the recipient compacts none of them during the join.

## Results

`scripts/measure-operations cold` on the quiet machine, one run each:

| Build | Join, MB/s | Its p99, ms | Decommission, MB/s | Join during three giant deletes, MB/s |
|---|--:|--:|--:|--:|
| Before | 29 | 10 | 37 | 20 |
| One throttle for each node | 36 | 14 | 44 | 24 |

I had expected the shared throttle alone to reach 90 MB/s. The logs of that run gave the other findings.

The remaining changes were timed together, and only on four CPUs of a busy machine: 840 MB under 500 requests/s, alternating, from a copy of one data set.

| Loops of a node | Before: MB/s; CPU, s; written, GB | All changes |
|---|---|---|
| One | 10.5; 155; 7.6 | 15.5; 103; 4.4 |
| Three | 11.5; 203; 7.0 | 16.0; 121; 5.1 |

Those CPUs were saturated, so the goal of 53 MB/s is not established. On paper the new minimum gives three senders of three loops 75 MB/s.

**That minimum has a cost.** It is 18% of a core for each loop, whatever the clients' latency. With twelve loops on those four CPUs and 1,000 requests/s, a join had a p99 of 3.9 s. I have no such run with the old minimum.
The next step is the quiet run of the final code, with and without giant deletes.
