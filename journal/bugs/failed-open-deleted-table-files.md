# Opening a damaged store deleted its table files

**Symptom.** A node with eight SST files and a manifest that was truncated to 500 bytes discarded its store, as it should, but only two of the files were left.
Without `CURRENT`, none was left after the second start.

**Cause.** RocksDB was opened for writing, with `createIfMissing`, before the checkpoint was compared with `replication/checkpoint`. RocksDB takes the end of a truncated manifest for
a torn write, creates a new database where `CURRENT` is absent, and ends each open by deleting the files that the manifest does not name.

**Fix.** The checkpoint's position is read through a read-only open first, and a database is created only in a directory without `.sst` and `.log` files.
The same comparison replaces the separate check for an absent `storage` directory.

| Option | Result |
|---|---|
| Disable file deletions after the open | Too late: the open itself deletes |
| Copy or link the files before each start | Not built: it needs a cleanup rule, and the manifest would still be replaced |
| Also replay the WAL before the writable open | Not built: it doubles the replay of every restart. If only the WAL is damaged, RocksDB is intact, and opening it loses no key |

**Test.** `DamagedStorageTest` compares every byte of the directory before and after the failed start.
