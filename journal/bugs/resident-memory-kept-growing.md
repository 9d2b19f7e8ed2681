# Resident memory kept growing

**Found by** a model developer, in a soak of the mix.

**Symptom.** A 1 GB node at 300 requests/s still grew by 0.3 MiB a minute in its second hour, outside the JVM.

**Cause.** It was no leak. A thread logged `mallinfo2` and RocksDB's properties: the memory in use apart from the block cache and the memtables stayed at 117 to 125 MiB, and the table readers took under 0.1 MiB. Two things grew:

- The block cache evicts only when it is full, so it kept the blocks of every file that a compaction had deleted. At that rate it needs hours to fill.
- Once it was full, the free space in glibc's arenas grew on. glibc returns only the top of an arena.

**Fix.** `uncache_aggressiveness` erases the blocks of a deleted file, and the JVM calls `malloc_trim` every 30 s.

Three nodes of one cluster ran with different settings, at 3,000 requests/s on a million rows, once, on busy CPUs. Twelve minutes have the requests of the soak's two hours. The third node trimmed every 10 s.

| Anonymous resident MiB (block cache) after minutes | 2 | 6 | 10 | 14 | 18 |
|---|--:|--:|--:|--:|--:|
| Before | 712 (42) | 740 (62) | 760 (93) | 793 (116, full) | 808 (116) |
| Blocks erased | 699 (31) | 717 (39) | 732 (61) | 743 (26) | 752 (47) |
| Blocks erased, and trimmed | 689 (32) | 703 (44) | 717 (67) | 709 (49) | 713 (55) |

The cache still rises while the current files are read, and falls at their compaction.

**Wrong guess.** I first took RocksDB's suggested value of 300. It gives up on a file once few of its blocks prove to be cached, which is the usual case behind the memory tier.

**Cost.** One cache lookup for each block of a deleted file, on a background thread, and page faults for the memory that is used again after a trim. Neither was timed.

**Test.** `BlockCacheTest`. No test covers the trim.

**The soak with the fix.** At 300 requests/s, the three nodes averaged 716, 735 and 752 MiB in minutes 45 to 60, and about 728, 749 and 763 in minutes 105 to 114. That is 0.2 MiB a minute, where it had been 0.3, from a level about 70 MiB lower. **It is not flat.**
In the largest node, anonymous memory rose by 9 MiB in the second hour, and the block cache by 10. I did not break the other two down.

**A second soak**, of 441189ee with the same load, also sampled the Java heap's resident size. These are the slopes of minutes 60 to 119, in MiB a minute. The criterion for flat, 0.05, was written first.

| Node | Resident | Block cache | Java heap | Remainder | Of that: `malloc` in use; compiled code and metaspace |
|---|--:|--:|--:|--:|---|
| 0 | 0.159 | 0.042 | 0.000 | 0.118 | 0.019; 0.027 |
| 1 | 0.074 | 0.058 | 0.000 | 0.017 | 0.018; 0.004 |
| 2 | 0.049 | 0.083 | 0.002 | -0.036 | 0.012; 0.009 |

**It is still not flat, and my explanation by the block cache is wrong for node 0.** Its remainder may be memory that `malloc` keeps after the cache has freed it, but that was not measured. All 943,590 rows were right.
