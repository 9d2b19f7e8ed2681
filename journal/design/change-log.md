# The change log, and backup on top of it

## Problem

A wrong delete was final, and the only backup was a dump through one node. Backups and streams both need every change of a group, with a timestamp, across moves and failovers.

## The log

No option below was benchmarked against another. `backup-checks.md` has the log's cost to the mix.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to log | Only under a hold | Always, for an hour: every cluster would store each write twice |
| Unit of storage | Blocks of 4 kB, which may overlap after a replay | One put for each entry. Equal blocks on all replicas: every read would need a log entry to end one |
| Finding the vote of an outcome | Each entry records the oldest open vote | A vote timestamp in `Resolve`: a seek for each outcome, and no resolved timestamp for a partial page |
| Insert flags | A row without a before-image is an insert | Flags, with before-images for some columns: two mechanisms |
| Subtrees, while rows are needed | Removed by steps | Pages of before-images with each range deletion: faster, but not built |
| Metadata group | A base state and later commands, in memory | The whole state for each command: quadratic in the table count |

The simulator found two mistakes. Negative free space made the limiter run past its list of replicas, and the test's own reader never released its hold.
The second suggested that a late duplicate of an acquisition could revive a hold for nobody, so a partition remembers its last 32 released ids.

## Backup and restore

| Question | Chosen | Rejected, and why |
|---|---|---|
| Cursors | The metadata leader ends an interval of all groups at one timestamp, every 5 s. The sum of their offsets reveals a gap | One for each partition: the restorable time is their minimum anyway |
| Who uploads the log | Each node takes consecutive partitions, and a restore places those together | The leaders: every restoring node would read every object |
| Deposed coordinators | Names are unique, and the index with the highest timestamp counts | One index that is overwritten |
| Loading | Every replica loads its base and log before the founder commits the first image | Through Raft: a damaged object would leave a partial cluster |

Of 80 fault seeds, 40 ran a backup and restored a cut on 1, 3 or 5 nodes, nearly always at a random change or just before it. All equalled the applied changes and passed the audit.

That was too few: `backup-checks.md` has the later checks, and the write that they found missing.
