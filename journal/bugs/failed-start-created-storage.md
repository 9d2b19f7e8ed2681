# A failed start created an empty storage directory

- **Found by:** An independent model tester (operator procedures).
- **Symptom:** A node that started without `storage/` discarded its store with a new, empty `storage/` in it. The operator had to delete that before putting the original back.
- **Cause:** RocksDB was opened, and so created, before its checkpoint was compared with `replication/checkpoint`.
- **Fix:** If the directory is absent, that comparison comes first. A store without a checkpoint still gets a new one, since its WAL has all its data.
- **Cost:** None.
- **Test:** `MissingStorageTest` failed before the fix.
