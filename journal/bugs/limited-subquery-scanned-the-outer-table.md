# `WHERE id IN (SELECT ... LIMIT n)` scanned the outer table

**Symptom.** With any second index, a purge, backfill or dequeue read the whole table: 30,000 rows instead of 10.

**Cause.** There were two. A path was charged the subqueries of the conditions that it applies, and a path that leaves them to a filter was charged only after the choice. And a LIMIT cost as much as its whole input, so that charge exceeded a scan.

**Fix.** Paths are compared without subqueries, which every plan runs. A LIMIT over an input that streams costs the fraction that it reads.
The second change alone would have left `ORDER BY unindexed LIMIT n` wrong, whose subquery really is expensive.

**Test.** `TenantQueryTest.keysOfALimitedSubqueryAreLookedUp`.
