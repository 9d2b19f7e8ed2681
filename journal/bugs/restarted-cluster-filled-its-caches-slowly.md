# A restarted cluster needed 150 s for its backlog

- **Found by:** A model's run on 48 machines.
- **Symptom:** After a power loss of all nodes at 50,000 requests/s, the backlog lasted for 150 s. Five workers of each node waited for a CPU.
- **Cause:** Most reads missed the memory tier and the page cache, and each loop preloaded one small slice at a time.
- **Fix:** A loop preloads eight partitions at once, and a starting node reads its table files sequentially. See [the measurements](../design/cold-restart.md).
- **Cost:** Each start reads up to two fifths of the node's memory from its files.
- **Test:** `TieredSessionTest.preloadOverlapsTheLoadsOfSeveralGroups`, which fails with one partition at a time, and `RocksStorageTest.prefetchReadsTheTableFilesUpToItsLimit`.
