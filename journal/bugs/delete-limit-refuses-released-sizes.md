# The limit of a delete refuses sizes that 0.2.0 completed (open)

**Found by** a model, in a review of [that limit](multi-row-delete-exhausted-its-leader.md).

**Symptom.** On 1 GB nodes, 0.2.0 deletes 150,000 co-located rows with children in about 30 s. That exceeds the limit, as do 17,000 rows with eight long entries on 512 MB nodes.

**Cause.** A root counts 800 bytes besides its keys, and each key three times. Both leave a margin, since an exhausted heap is worse than the error.

**Failed attempt: roots.** The leader activated only a window of a cascade's roots, and sized its encoding buffer in advance. The limit rose to 185,000 rows, and in a second version to 155,000.
Both exhausted heaps, so neither was kept. Each run was one `DELETE` on three nodes that shared four CPUs of a busy machine. Some runs then restarted each node.

| Build | Memory | Rows | Child tables | Results |
|---|---|--:|--:|---|
| Attempt | 1G | 185,000 | 1 | Three completed. In one, a node exited |
| Attempt | 1G | 155,000 | 2 | Two completed. In one, two nodes exited |
| Attempt | 1G | 155,000 | 1 | Two completed |
| Attempt | 2G | 270,000 to 290,000 | 1 or 2 | Four got 40001, with up to 818 of 820 MB live |
| Current | 1G | 120,000 to 135,000 | 1 or 2 | Six completed, with at most 236 of 410 MB live |
| Current | 2G | 215,000 to 240,000 | 1 or 2 | Two got 40001 |
| 0.2.0 | 1G | 185,000 | 1 | Two completed, and one got 40001 |

The logs of such a delete show links that go down and up until it ends, and heap histograms show two copies of its request and of its tombstones.
The likely cause is that the evaluation blocks the loop until the leadership is lost, and each next leader repeats it. That would also explain the 40001, which 0.2.0 gives too.
A higher limit probably needs an evaluation that yields to the loop, which was not built. The simulator charges no time for an evaluation, so it shows neither failure.

**Failed attempt: entries.** With that buffer and without a limit, 512 MB nodes survived 20,000 rows with eight long entries, and one exited at 27,000. 0.2.0 survived 17,000, and not 20,000.
A limit of 17,000 would leave too little heap for the memory budget of other statements, so it stayed.

**Test.** `DeleteBudgetTest.admitsTheRootsThatRelease3CouldDelete` and `admitsTheLongEntriesThatRelease3CouldDelete` are expected to fail.
