# A node with a truncated WAL voted

**Found by** an independent model tester (replication).

**Symptom.** With one of three nodes down, 100 rows were acknowledged. One node's WAL was cut to 64 kB, and it formed a majority with the node that had been down. A count gave 30.
When the intact node returned, an undamaged node halted at every start with `index=26 is outside [1, 15]`.

**Causes.**

1. Recovery took a missing tail of any length for a torn write. Its only lower bounds were the last checkpoint and the previous boot.
2. A follower treated every entry up to its commit index as matching, and acknowledged that index to any leader.

**Fix.** `WalEndMarker` keeps the synced position in the name of a directory, which is renamed after each sync and before any acknowledgement. A WAL that ends before it is invalid.
A follower acknowledges only what the leader has sent or created. `DivergenceGuard` takes a group out of service, without halting a node, when a message contradicts a committed entry.

**Rejected, not built.** A position that is saved once a second leaves that second open after SIGKILL. A second sync for each frame doubles the disk's share of a commit, and helps only
against a disk that loses synced writes in a power loss, which could lose the marker as well. A position inside a file can be torn, and is overwritten by a restore in place.

**Cost.** One rename for each sync, and one sync of a directory a second. In a loop of 2,000 on ext4, on a busy machine, the median rename took 20 µs beside 217 µs for the write and sync.
One new Raft message, sent from cluster version 4 on. Release 0.2.0 ignores the marker.

**Limit.** After a rollback that [nothing detects](rollback-passes-as-restart.md), two leaders can create different entries with the same term and index. Raft cannot see that; `kindb check` compares the rows.

**Tests.** `DamagedStoreTest` cuts and zeroes the log at many offsets, and deletes and damages files, with one other node down. `DivergenceTest` scripts the conflicts.
