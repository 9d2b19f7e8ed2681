# Childless rows counted towards the limit of a delete

**Found by** an independent model tester of the fixes of cascades.

**Symptom.** A `DELETE` of 55,000 rows got 54000 on 512 MB nodes, although only the first 1,100 had children. Release 0.2.0 completed it.

**Cause.** After 1,024 ranges with children, `ChildRangeReader` never read that index again. Every later row got a tombstone, which counts towards the limit.

**Fix.** It still reads every 61st range, and an empty one resumes the reading. The interval is prime, so that it rarely matches a period in the data.

**Cost.** A delete whose rows all have children reads one more range in 61.

**Test.** `DeleteMemoryTest.rowsWithoutChildrenDoNotCountAfterManyRowsWithChildren`.
