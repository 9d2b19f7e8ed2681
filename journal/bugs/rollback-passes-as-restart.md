# Some rollbacks passed as a restart

**Found by** an independent model tester (leads from the code). Copies from the last 10 s and block-level rollbacks were documented limits.

**Symptom.** With one node down, a second was rolled back to a `cp -al` copy. It gave no warning, and a count of 100 acknowledged rows gave 0. So did a return to the original of a copied directory.

**Cause.** A hard link shares the inode and birth time of the stamp, which was a file. And the stamp changed only every 10 s.

**Fix.** The end marker is a directory, which cannot be linked. The stamp [has to be a file](downgrade-kept-stamp-valid.md), and gets content before it is deleted, which invalidates its links. An orderly stop replaces the stamp.
The [end marker](truncated-wal-votes.md) is a stamp that changes its name before every acknowledgement, which closes the 10 s window after a crash too, and covers a restore that keeps `replication/boots`.

A store of 0.2.0 has no marker, and that release unlinks a stamp without invalidating it. So the link count alone is not enough: it is back at one 10 s later.
But `cp -al` has to create the directories, so the linked stamp is older than its own directory. Either sign makes such a store a copy.
Suspecting every store of 0.2.0 was rejected: an upgrade with one dead node, which the docs allow, would stop every partition that has a replica there.

**Cost.** The original of a `cp -al` copy that was made after the last stop of 0.2.0 counts as a copy too. One more replacement of the stamp at a stop. A tool that copies a running node may report that the marker has vanished.

**Tests.** `FileSystemDiskTest.directoryStampInACopyOfHardLinksHasAnotherId`, `LostWritesTest.copyFromJustBeforeTheCrashRestoredInPlaceFormsNoMajority`, `StoreIdentityTest`.

## What stayed open

[The restart rule](../design/restart-rule.md) has closed this since.

A block-level rollback and a return to an untouched original give the node exactly the disk that it once had. Take nodes A, B and C:

| | Execution 1 | Execution 2 |
|---|---|---|
| 1 | C stops, then B stops | The same, and B's disk is saved |
| 2 | Nothing is written | B runs on a copy, and commits a write with A |
| 3 | A is lost for good | A is unreachable, and B gets the saved disk back |
| 4 | B and C start | B and C start |

B and C have the same disks and receive the same messages in both. In the first they must serve, because only a minority is lost. In the second they must not. The same pair exists for
a disk that loses synced writes, together with the marker, in a power loss, and for a wrong `assume-complete`. Only state outside the disk, such as a hardware counter, separates them.

| Attempt | Result |
|---|---|
| Treat every start as a restore, which waits for all replicas | Built, and it stops the loss in the test below. But two intact nodes of three then never serve after one restarts: 60 other cases of `LostWritesTest`, `DamagedStoreTest` and `FailoverTest` failed |
| Wait for all replicas, but only for a time | Not built: execution 2 only needs A to stay away for longer |
| Let `assume-complete` wait until every peer has seen the copy's boot, so that each can disprove the original | Not built: the override exists for a peer that is lost for good |
| Keep a boot counter in a second directory of the machine | Not built: a snapshot of the machine rolls it back too, a new container has none, and the unit may write only to the data directory |
| Compare the change time of the data directory | Not built: it sees an original that was renamed, but not one that a mount had hidden, and takes `chown` for a restore |

`LostWritesTest.blockLevelRollbackFormsNoMajorityWithANodeThatMissedTheWrites` shows the loss, and was expected to fail. [Operations](../../docs/failures.md#a-copied-or-discarded-store) says how to invalidate an original.
