# A delete of many rows exhausted the heap of its leader

**Found by** an independent model tester of the core.

**Symptom.** On 512 MB nodes, one `DELETE` of 60,000 co-located rows with children in eight tables stopped one leader after another. So did one of 55,000 rows with eight long index entries each.

**Cause.** The gateway counts only the keys of deleted rows. The leader derives their tombstones and entry removals, and built them all before any check. The limit on roots
then admitted any number while its pool was not yet full. On cold data, the evaluation also collected a load for every child range, and those evicted each other until the commit timed out.

**Fix.** The leader counts both as it evaluates each row, in a `DeleteBudget` that all loops of the node share. A delete that exceeds it alone gets 54000 without effect. One that
does not fit beside others waits for them. With only that, the nodes still exited from the loads. With a bound on those too, the reads blocked the loop for 6 s, which cost the leadership and ended in 40001.
So a delete also stops reading the ranges of a foreign key under which most rows have children, and leaves them to the driver.

Counting at the gateway would have to assume children for every row, and refuse deletes that work. Spilling the roots would not bound the commit's log entry, which holds them all.

**Failed attempt.** The limit was first the node's whole memory budget, which is 37% of the heap at 512 MB, but 69% at 1 GB. There, 200,000 rows with children in two tables were admitted, and still stopped nodes.
A heap histogram showed the gateway's transaction beside two copies of the roots. The limit is now 64 MiB plus a quarter of the budget.

**Cost.** A new [limit](../../docs/sql.md#limits), which can refuse a delete that 0.2.0 survived, such as 15,000 rows with eight entries of 200 bytes on a 512 MB node. One more abort reason in version 4.

**Test.** `DeleteMemoryTest`, `DeleteBudgetTest`, and `ChildRangeReadTest` for the bounds on reads and loads.
