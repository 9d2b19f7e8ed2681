# Nearly full disks

## Problem

Nothing read the free space. A full disk halted its node, and since replicas grow alike, usually a majority together. The operator could then not even delete rows.

## Thresholds

| Option | Result |
|---|---|
| A percentage of the disk | Rejected. A local cluster with 50 MB of data would refuse writes on a 2 TB disk with 80 GB free |
| A fixed size | Rejected. What suits 32 GB of data exceeds a small volume |
| What the node itself may need | Chosen: two checkpoints of WAL, plus a compaction of its data, up to 4 GiB. It needs no option |

The cost is that a disk below 9 GB holds data in only about half of its space. On a tmpfs of 600 MB, 53100 began after 161 MB of rows, with 166 MB free.

A compaction lowers the free space by its output until it deletes its inputs, which would make a node full whenever it compacts. So SST files that are not live count as free,
and so does the retained WAL, which is released when space gets short. Memtables count as used.

## Who refuses

| Option | Assessment |
|---|---|
| The partition's leader, from its peers' heartbeats | It works without the metadata group. But it sees only a `PutRow`, which may be a SET NULL of a delete or an advisory lock, and each refusal is a replicated vote on the full disk |
| The gateway, from the image | Chosen. A refusal writes nothing, and no cascade can be refused. The state cannot change while the metadata group is down |

A node reports a change at once, so refusals begin within about a second. A silent node's state falls to low, because its partitions have a majority with space.

An update is refused unless it only assigns NULL. Comparing row sizes would accept more, but a patch is sent without reading its row, and a new version takes space until its compaction in any case.

## Getting space back

RocksDB frees deleted keys only in compactions, and an idle store runs none. A node that is short of space therefore compacts everything, for at most a tenth of the time, or half while it is full.

- `deleteFilesInRanges` would be immediate for a shed replica, but it ignores snapshots, and pinned snapshots outlive their replicas.
- A compaction for each group would flush the memtable and rewrite level 0 each time.

`SstFileManager` postpones a compaction that may not fit, since running out of space in one halts the node.

In `scripts/check-disk-faults growth`, inserts succeeded 0.2 s after half of the rows were deleted. In `shedding`, a node whose disk another program had filled shed its 11 replicas in 6 s, and had them back 7 s after the space.

## How many replicas fit

A node receives replicas only up to two margins above its reserve, and is low below one, so a move cannot make it shed again. Its mean replica size is taken when it becomes low:
a later one would count shed replicas until their compaction, and shed more at every plan. Nodes shed whole copysets, a sixth of a share at a time.

If no node has space, a repair waits. A partition with two replicas still accepts writes, and one on a full disk does not.
