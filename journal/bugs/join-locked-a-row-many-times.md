# A join read and locked one row many times

**Found by** an independent model tester of waiting statements.

**Symptom.** Concurrent `UPDATE` statements that were joined to 4,000 duplicate keys stalled for 5 to 25 s.

**Cause.** Each attempt scanned the UNIQUE index once for each joined row. If a target had been deleted, replaced or moved, each of its joined rows requested a lock of its own, and each lock on a
replacement was released by a message of its own. A locking query requested one for every joined row.

**Fix.** `RowLocker` requests one lock for each distinct row of a batch, and the rows of one join window share the lookup of a UNIQUE value.
In one run of each version, 16 clients on three cores completed 174 such statements in 4 s instead of 72.

**Limit.** A correlated subquery still runs once for each joined row. With one, eight concurrent test cases took up to 8 s each.

**Cost.** A hash table for each batch of locks; not measured.

**Test.** `RowLockRecheckTest.joinLocksARepeatedRowOnce` and `joinSharesTheLookupsOfARepeatedUniqueValue` failed before the fix.
