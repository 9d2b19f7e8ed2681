# A locking query restarted after a wait

**Found by** an independent model tester of waiting statements.

**Symptom.** A waiting `SELECT ... ORDER BY rank LIMIT 1 FOR SHARE` returned the first row in the order after the holder's commit. PostgreSQL returns
the first that still qualifies in the order before it.

**Cause.** The query's snapshot was not certain. A read after the wait met the holder's commit in its uncertainty interval, and restarted the query.

**Fix.** A locking query with a limit, whose scan can continue after a lock, first tries its locks without waiting. If one is busy, it restarts with a global
snapshot and then waits, as an `UPDATE` does. A lookup of one primary or unique key, and a sorted input, have read everything before their first lock.

**Cost.** Such a query needs every partition to be available when its wait begins. Eight clients that take jobs without `SKIP LOCKED`, on three nodes with
16 partitions that shared three busy CPUs, in alternating runs of 6 s: 149, 147 and 163 jobs/s on 0.4.0, and 144, 154 and 175 with the fix. It was not measured on a large cluster.

**Wrong guess.** This fix was first rejected, untried, because every contended locking query would run twice. Only limited scans do.

**Test.** `WaiterSnapshotTest.lockingQueryKeepsTheOrderOfItsSnapshot`.
