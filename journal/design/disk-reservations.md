# Disk reservations

## Problem

Four bugs had one cause: nothing compared the bytes that a node was about to receive with its free space. The metadata leader counted replicas of the mean size, from reports that could be late or missing,
and a catch-up was not counted at all. Repairs, joins and restarts filled disks, which stopped all writes or halted the node.

## Who decides

| Option | Assessment |
|---|---|
| The planner, with the size of each partition | Rejected. The sizes are polled every 15 s and lost with the leader, and a catch-up is no move |
| The recipient | Chosen. Every byte passes `SnapshotReceiver` or `Follower.handleAppend`. The plan becomes advisory |

The recipient keeps reporting what it has declined, so the metadata leader needs no state, and its successor corrects the plan alike.

## Thresholds

One threshold for everything does not work. With that of low space, three low nodes could never catch up after a restart, and a full node would never receive the deletes that free it.
With none for a catch-up, the node uses up the room for the compaction that would free its shed replicas, and stays full when it is empty.
So a new replica must leave the disk sufficient, a catch-up may take the space above the reserve, and a voter that the majority needs may take nearly everything.

My first version stopped a catch-up at half of the base reserve below "full". That was wrong: a bulk load or another program can take a disk further down, and a replica that then missed a few deletes never received them.
A test showed such a node full for good. So the limit on a full disk is relative: catch-ups may grow the store by an eighth of the base reserve, and what compactions free is credited.

## Designs that were dropped before they ran

- Dropping appends silently, as for a backlogged disk. The leader would stream its whole log in vain, again and again. That remains only before cluster version 6.
- Pausing the entries alone. A node that cannot shed would wait for good behind inserts that were deleted long ago. A declined append therefore asks for a snapshot.
- Trusting the offered size. It is too high after deletes, because a sender with enough space does not compact, and too low for a file of pairs, which is uncompressed. So each chunk is checked, and an offer that seems too large gets a trial.
- Counting staged files as used. Each installation would make a node low for a moment, and shed replicas.

## Results

| Case, on real nodes with loop devices | Before | After |
|---|---|---|
| A repair with 50 MiB of headroom | 53100 until an operator acts | No 53100 in the last 20 of 60 inserts |
| A return with 300 MiB free, after 560 MB | Halts | Full for 11 s while it sheds, then healthy |
| A join with 640 MiB free and a partition of 340 MB | Halts | Never full |
| A restart of a small metadata leader | Halts | Never full |

`RandomDiskCapacityTest` has finite, unequal disks, whose overflow is a defect. Without the reservations, 2 of its first 8 seeds overflow. Of 2,000 seeds, one overflowed with my first limits: a snapshot for a needed voter left too little for the WAL, so every snapshot now leaves one checkpoint of it. Another 2,000 seeds then passed.

## Costs and limits

- Each offer waits for one estimate on a worker thread, and for another if it replaces a replica. Entries that are not yet committed cost one comparison. Catch-up speed was not measured again.
- A running compaction is not a reservation. It can still take space that a very large snapshot needs for its installation.
- A replacing snapshot is admitted by its net growth. If one replica is most of a small store, its old copy can leave too little room for the compaction that would remove it.
- The simulated store frees deleted keys at once, so only the runs on real nodes cover compactions.
