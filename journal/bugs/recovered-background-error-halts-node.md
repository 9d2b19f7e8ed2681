# A background error from which RocksDB had recovered halted the node later

- **Found by:** A model's review of the code's assumptions about RocksDB.
- **Symptom:** One compaction got ENOSPC, and the node kept serving. A later flush of 8 s then halted it with "a flush or compaction has failed".
- **Cause:** The log waits while the write backlog is critical, and gave up if `rocksdb.background-errors` was positive. That property counts all errors since the open.
- **Fix:** The wait fails if an empty write fails, which shows that RocksDB is stopped now, or if the count rises during the wait.
- **Why both:** After a hard error RocksDB schedules no more work, so the count never rises again. After ENOSPC in a compaction it still accepts writes, but on a disk that stays full, each retry fails and raises the count. Either test alone would wait forever in the other case.
- **Test:** `WriteBacklogTest.failsOnlyForACurrentBackgroundError` causes both kinds of error through the space limit of `SstFileManager`.
