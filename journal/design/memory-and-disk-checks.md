# Checks of the memory and disk limits

All ran once, on three or four CPUs that up to three of these checks and a compiler shared. The builds were c6f06ae4 with the fixes as they were written.

| Check | Build | Result |
|---|---|---|
| `scripts/check-disk-faults`, all 38 cases | With the overdraft file | Passed |
| `RandomDiskCapacityTest`, seeds 910000 to 911999 | The same | Passed |
| `scripts/check-memory-limits`, seeds 70001 to 70050, 54 minutes | c6f06ae4 | Passed |
| The same, seeds 80001 to 80003, 11 minutes | 1a510e0c | Passed |
| The testers' ten scripts that had exhausted a heap, three times in a row | With sliced writes | 30 of 30 passed |

Eight of those scripts also ran on 1a510e0c with ten times their data. No node exited, but three deletes missed the time limit of the original size.

| Case | Result |
|---|---|
| An UPDATE and two DELETEs of 0.8 to 1 GB in one partition | 54000 |
| A tree of 0.8 GB with a slot | The client gave up after 60 s |
| A tree of 2 GB | **Not deleted within 75 s.** A second run, with less contention and a longer limit, took 91 s |
| 6,000 co-located tenants, 6.6 million rows, in one DELETE | **Not deleted within 75 s.** It was not repeated |
| An import of 100,000 rows with a trigram index | Complete after about 400 s |
| Four concurrent trees with 1,200 child tables | 7 to 15 s each |

The two scripts for listing deletes and for archiving did not run at that size, which is 20 million rows and 30 GB of writes.

## The two slow deletes again

Three nodes of 512 MB shared three CPUs, once for each size. The two smaller deletes of tenants ran beside a build. The CPUs were idle for under 1% of the time, and no node exited.

| Delete | Seconds | CPU seconds of the nodes | For each tenant, ms |
|---|--:|--:|--:|
| The tree of 2 GB | 44 | 125 | |
| 600 co-located tenants of 1,100 rows | 12 | 25 | 42 |
| 2,000 | 65 | 174 | 87 |
| 6,000 | **Unfinished after 240** | Over 701 | Over 117 |

So the tree had only lacked CPU time. **The delete of tenants is not only limited by the machine**: its cost for each tenant grows with their number. The statement committed in 2 s, and the nodes then reported reads of up to 7 s.
I took no profile. RocksDB's range tombstones and its compactions are the first things to check.
