# SET NULL did not count the defaults of added columns

**Found by** an independent model tester of the core.

**Symptom.** After `ADD COLUMN` with a default of 30 kB, a SET NULL cascade over 20,000 small rows made three 512 MB nodes exit, and again after each restart.
That table had a composite index. Without one, 5,000 rows and a default of 100 kB did the same.

**Cause.** A step stores the defaults that its row lacks, but batches were sized and reserved by the stored length.

**Fix.** `RowCodec.estimateUpdatedLength` adds those defaults. It sizes SET NULL transactions, and three more paths with the same mistake: batches of steps, co-located steps and patches.

**Cost.** Such cascades use smaller batches.

**Test.** `CascadeProgressTest.setNullTransactionsReserveTheDefaultsOfAddedColumns` and `WideRowTest.setNullBatchesCountTheDefaultsOfAddedColumns`.
