# Checkpoints, snapshots and restored disks

These choices were made by argument and checked in the simulator. The alternatives were not built.

**Uncommitted entries in a checkpoint.** One group without a majority would pin the shared WAL for ever.
Writing its entries to the WAL again makes recovery see them out of order. The image therefore holds
them. Each group numbers its records, and the image names the last one that it includes. A WAL position
would have worked only if the image waited for the WAL's sync, because positions are reused after a crash.

**Staging snapshots in a file.** Streaming straight into storage saves a write and a read, but destroys
the old replica first. If the leader then dies, two live nodes of three cannot elect. With a staged
file and an `INSTALLING` record in the WAL, the old replica votes until the end, and a move needs no
storage flush. Measured: 9.2 s for 2.2 million keys. The keys are loaded by ordinary puts; ingesting an
SST file would be the next step. An empty group first moved in 118 ms, because a new learner was probed
before its addition had committed and then waited for a tick. Probing at the commit made it 22 ms.

**WAL positions are not enough for a restored copy.** A leader sends an entry before it syncs it, so the
last position that its peers saw can equal that of the copy, although the leader has since acknowledged
the entry. Every peer then confirms the copy, and it can elect a third node that lacks the entry. A
restored replica therefore also collects the last entry ids of a majority, and supports only candidates
that cover them (`RaftGroupTest.restoredReplicaVotesOnlyForALogThatCoversAllReports`). Treating every
copy as empty would be simpler, but a cluster restored from backups could then never start.
