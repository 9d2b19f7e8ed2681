# Concurrent executions of a large prepared statement were refused

**Found by** an independent model tester (fixes of memory and dumps).

**Symptom.** On a 512 MB node, 12 clients executed a prepared query with an array constant of 60,000 elements. 179 of 240 executions got 40001.

**Cause.** Since [prepared statements retain no plan](prepared-statements-exhaust-heap.md), one that is too large for the cache is parsed for each execution.
Its reservation of 6.5 MB was refused at once if others held the memory.

**Fix.** The execution waits for the reservation. The wait is cancellable, and ends with 40001 after 10 s, since the holders may wait for a row lock of the waiting session.
The estimate still counts the words in string constants, because the plan holds an object for each element of such an array.

**Cost.** Such a statement is still parsed for each execution, and only a few run at a time.

**Tests.** `SessionMemoryTest.executionsOfAnUncachedStatementWaitForMemory` failed before the fix.
