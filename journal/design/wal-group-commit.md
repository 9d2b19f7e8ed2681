# The cost of a replicated entry

The target was 2 to 3 microseconds of CPU per entry and replica at 4,096 groups. **It is missed: 4.5 to
7.** All figures are from `ReplicationBenchmark` on a shared machine whose load average moved between
10 and 60; runs of the same code differed by up to half. CPU is the sum over three replicas.

## Cache misses

The first version took 18 to 20 microseconds per entry when saturated. I expected codecs and
allocation. The profile showed time spread over the first field access of each object: a group is
some twenty small objects, and each entry meets a different group. With 48 groups the final code
takes 3.8 microseconds, so about three quarters of the cost is memory latency.

| Version, run back to back | Microseconds per entry |
|---|---|
| First | 19.9, 17.9 |
| One frame per worker task, with spaced syncs | 18.7, 16.3 |
| Also: plain arrays in the log, flags moved to objects that are touched anyway, no visit at a tick for a group that has become idle | 14.1, 14.0 |

The last three changes were not measured separately. Not tried: one flat object per group, or a pass
over each batch that touches its groups first so that the misses overlap.

## The fixed cost of a sync

At 30,000 entries a second an entry cost 68 microseconds. `perf` put 43% in the kernel, with
`fdatasync` at 14% and `send` at 11%. A sync takes about 0.3 ms, so each covers few records, and each
sets off wake-ups and acknowledgements. I tried starting the next sync 50 microseconds per record of
the previous frame later (two loops a node, alternating runs):

| Load | Back to back | Spaced |
|---|---|---|
| 60,000/s, CPU per entry | 49, 46 | 42, 43 |
| 30,000/s, CPU per entry | 100, 84 | 80, 63 |
| 24 writes in flight, entries/s | 35,000, 29,000 | **15,000, 15,000** |

It saves 5 to 25% under open-loop load and halves a small closed loop, which is what an application with
a connection pool is. A comparison on the whole database was swamped by other jobs (10,700 and 3,000
requests/s for the same setting). The choice is cautious: 20 microseconds per record, and only after a
frame of more than 50 records, which a few dozen clients cannot produce. That setting was not measured
against no spacing, and should be on a quiet machine.

## Commands of 200 MB

They passed in the simulator, where copying takes no time, and caused an election on the real runtime.
My first guess was the copies into the WAL buffer and into the messages. Removing them (payloads by
reference, fragments cut from the payload) did not stop the election. The
profile showed the cause: the entry itself triggered a checkpoint, which copied the still uncommitted
entry into the group's image several times, on the event loop. The checkpoint now waits for such an
entry, and the command commits in 3.2 to 3.6 s.

## Commit notices

Each entry used to be followed by a notice to each follower, so an entry was six messages, and a follower visited the group's
objects twice. With 256 groups under load, a group's next append follows within milliseconds and carries the commit index anyway.
A notice is now sent only after a tick without an append, which leaves four messages. Followers apply up to 100 ms later; nothing
reads from them. Raft and its host fell from about 7% of a local profile to 5%, together with changes to read confirmation.

## Checkpoints

A checkpoint flushes the memtable, so its limit of 64 MiB of log was also the size of every new file. It now grows with the node's
memory, to 256 MiB. All replicas log the same bytes and so flushed in the same second, which takes a quarter of the cores when three
nodes share twelve. Each checkpoint now starts at a random point between half of its limit and the limit.

## Syncs of a growing file

Until its segments are reused, a node appends to new files, and each sync also writes the file's size. I timed 1,000 writes of 6,000 bytes,
each followed by `fdatasync`, on ext4 without a journal, in three alternating runs:

| File | Elapsed, µs | CPU, µs |
|---|---|---|
| Growing | 612; 620; 750 | 199; 217; 243 |
| Extended with 256 KiB of zeros at a time (chosen) | 320; 273; 331 | 98; 88; 92 |
| The same, with an `fstat` before each sync (my first version) | 447; 398; 470 | 143; 147; 155 |
| Reused | 269; 287; 311 | 84; 105; 105 |
| Reused, with direct I/O. Not built: frames would need block alignment | 205; 261; 213 | 53; 85; 56 |

## Replication alone, in release 0.1.0

The figures are from one run of commit 0501f22 on five virtual CPUs of a busy AMD EPYC machine with one ext4
disk, with 4,096 groups, one loop a node and 100-byte commands. A `write` phase warmed it up. CPU is the sum
over all nodes, including the kernel.

| Phase | Result |
|---|---|
| `write=3000` | 9.1 to 9.3 microseconds of CPU per entry (3.1 per replica); 307,000 to 328,000 entries/s |
| `write=3000` with 48 groups | 1.7 to 1.9 microseconds per entry; 1,000,000 entries/s |
| `rate=30000` | 63 microseconds per entry, mostly the fixed cost of syncs, packets and wake-ups |
| `read=768` | 1.6 microseconds per confirmation; 1,020,000 a second |
| `idle=0` | 0.02 cores for four nodes |
| `restart=2` | All groups have a leader 0.05 s after a node's connections close |
| `moves=100` | 7 ms per move of an empty group, one move at a time |
| `move=2200000` with 48 groups | 5.3 s for 2.2 million keys (250 MB) |
| `large=200` with 48 groups | 0.9 s for one 200 MiB command |
