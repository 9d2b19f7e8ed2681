# A leader retains a state before it discards versions

**Problem.** Until it is pinned, a snapshot depends on the leader's before-images, which a range deletion lacks and memory pressure evicts. [The bug](../bugs/delete-ended-a-young-snapshot.md) has the symptoms.

The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Remove by keys for 3 s after a barrier | With frequent snapshots no range would ever be removed, and the images of a large cascade are evicted anyway |
| Pin every snapshot at its barrier | A RocksDB snapshot for each partition and barrier. A pin also waits for prepared writes, and a range can go meanwhile |
| Delay the discard until the recent snapshots are pinned | New barriers keep arriving, so the delete can starve |
| Read only the removed range from a storage snapshot | Exact for ranges, but no help against eviction |
| **At the discard, take a storage snapshot with the images so far, and add the earlier commits that are applied later** | Chosen. It waits for nothing, covers barriers that are still open, and changes no message |

[Partitions](../../docs/internals/partitions.md#retained-states) has the argument.

## Wrong guesses

- Retaining only at an eviction moves all images into the states, so it saves no memory. A leader therefore retains a state early, once half of the share is in use, and a huge commit records no images.
- The late commits cannot be before-images of the pin: a read by key returns a stored row whose version is old enough without looking at those. They are an overlay of storage.
- I assumed that a barrier is short. One can stay open for seconds while commits continue, so it keeps its states from expiring.

## Cost

Three nodes of 1 GB on four CPUs of a busy machine. One client deleted 15 workspaces of 2,000 co-located rows a second. Two others repeated a filtered `SELECT *` of the table, and a REPEATABLE READ block that counts it after 0.1 s.
The runs alternated, the third also had dumps, and the new version had other changes too.

| | 0.4.0 | With retained states |
|---|---|---|
| Failed blocks | 93 of 93, 88 of 88, 81 of 82 | 0 of 48, 0 of 45, 0 of 38 |
| p50 of the `SELECT`, ms | 101, 130, 105 | 105, 115, 148 |
| p50 of the delete, ms | 26.9, 34.9, 36.6 | 26.7, 29.8, 39.4 |
| p95 of the delete, ms | 53, 64, 94 | 60, 72, 82 |

The new version also ran the counts that the old one failed. The filtered `SELECT` failed in neither.

The mix: `bench mix --rate 2000` for 10 s on 60,000 rows, three 1 GB nodes on 4 shared CPUs of a busy machine, three alternated runs.

| | Before | After |
|---|---|---|
| Server CPU, µs per request | 937, 898, 899 | 969, 1,031, 903 |
| p50, ms | 1.15, 1.14, 1.13 | 1.33, 2.56, 1.15 |
| p99, ms | 8.0, 10.8, 8.9 | 10.6, 24.6, 11.1 |

The new version was slower in each pair, by 0.4% to 15% of the CPU time. The runs vary as much among themselves, so a cost of a few percent is neither shown nor excluded.
