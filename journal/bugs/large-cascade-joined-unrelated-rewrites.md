# A large cascade failed a stream at an unrelated rewrite

**Found by** an independent model tester, from the code. The simulator reproduced it. No release has the bug.

**How it showed.** A cascade deleted 13,000 rows of 4 kB under a NO ACTION key, through which no row referenced them. Another table was written before and after a rewrite that converted its values. The stream failed with 0A000.

**Cause.** `JoinPlanner` tracks the keys of 10,000 released rows for each cascade. Above that it joined every transaction until the cascade ended.

**Fix.** Above that number it tracks the tables and indexes of the keys. A transaction extends the range only if it updates or deletes a row that references one of those, or truncates a table with a foreign key.

**Cost.** The planner decodes the old rows during such a wait, as it does during a smaller one.

**What remains.** A write of a row that references a live row of the same table still extends the range, so the error can still be needless. Telling those apart needs all keys on disk, and a lookup there for each write.

**Tests.** In `JoinedTransactionTest`: `rewriteIsSentDuringALargeCascadeWhoseReleasedRowsHaveNoChildren` and `childrenPrecedeReleasedRowsWhoseKeysExceedTheLimit`.
