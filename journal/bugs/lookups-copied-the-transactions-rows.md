# Each range lookup copied the transaction's own rows

**Found by** an independent model tester (clients and connectors).

**Symptom.** In a block with 55,000 inserted rows, 600 correlated `LIMIT 1` lookups exceeded a timeout of 6 s, and blocked the event loop for 3.7 s at a time.

**Cause.** Each cursor copied the block's rows in its whole range, without a reservation, and returned them as one batch.

**Fix.** A copy counts in `scans`, and is returned 1,024 rows at a time. Once a statement has copied more rows than the buffer has, its further cursors share one copy of the table or index.
The block now takes 1.3 s. A cursor on the buffer itself would see index entries move when later statements write.

**Test.** `OperatorMemoryTest.lookupsShareOneCopyOfTheTransactionsRows` failed before the fix.
