# A power loss after the start on a copied directory lost the store

**Found by** an independent model tester, by accident. Its harness restored one node with `cp -a`, and cut the power of all nodes 10 s later. That node discarded its store, and the other two waited for it.

**Symptom.** Three nodes were stopped, their directories were copied with `cp -a`, and they started on the copies and acknowledged 100 rows. After a power loss, all three discarded their stores with "file format is corrupt".
With `sync` after the copies, all rows survived.

**Cause.** A node syncs what it writes, and took every file that it only reads for durable. A copy stays in the page cache for about 30 s, and ext4 then has its names without their content.

**Fix.** `StoreIdentity` already recognizes every copy. It now calls `Disk.syncAllFiles` before it records that boot, and so before the node votes or acknowledges anything.
The walk skips empty files, because closing a descriptor of a lock file would release the process's POSIX lock.

**Rejected, not built.** Syncing at every start is simpler, but adds one sync for each file to every restart. `syncfs` would wait for the other programs on the file system.

**Cost.** The first start on a copy waits until the copy is on the disk. Other starts are unchanged.

**Wrong guess.** The node had just joined under a new id, so the first suspect was an unsynced file of the new store. The `format` file is not part of a store, and had survived from the copy.

**Tests.** `StoreIdentityTest.unsyncedCopySurvivesAPowerLossAfterItsBoot`; `FileSystemDiskTest.syncOfAllFilesKeepsTheLockAndSkipsBrokenLinks`.
