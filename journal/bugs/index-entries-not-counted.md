# The size of a transaction omitted its index entries

**Found by** an independent model tester (stress).

**Symptom.** One `INSERT` of 150,000 rows into a table with 20 indexes ended a 1 GB node.

**Cause.** `TransactionSize` counted only rows.

**Fix.** The commit request sums its entries as they are added, and the transaction counts three times that. The entries by which the buffer finds its own rows count too.

**Cost.** Fewer rows of a table with many indexes fit one transaction. In a block the refusal comes at `COMMIT`, where the entries are computed.

**Tests.** `TransactionMemoryTest.countsIndexEntries` failed before the fix.
