# Rows that checks and actions read were not reserved

**Found by** an independent model tester (stress).

**Symptom.** With 10,000 rows of 64 kB, `ON CONFLICT DO NOTHING`, references to a UNIQUE column and an expanded cascade below 500 parents each ended a 1 GB node.

**Cause.** Each lookup counted at most its own rows, while its caller kept those of all lookups.

**Fix.** A `RowReader` adds the rows of all its lookups to the transaction's size. Each check, and each wave of referential actions, uses one reader.

**Cost.** Such a statement gets 54000 if its wide rows exceed the share of a transaction. The first 400 bytes of a row are bounded only by the number of rows.

**Tests.** `TransactionMemoryTest.countsTheRowsThatChecksAndActionsRead` failed before the fix.

**Also found** by reading the code: the probe of a delete kept up to 2,000,000 keys without a reservation. They now count, so a small node refuses a smaller search
(`countsTheKeysThatTheProbeOfADeleteHasVisited`).
