# SET NULL in a block was subject to the row limit

**Found by** a model, in a review of the fixes for large defaults.

**Symptom.** A transaction deleted a parent and read its child, which an added column's default had taken past 8 MiB. It got 54000, `row is too big`.

**Cause.** The transaction then applies the action itself, and encoded the child with the limit. A cascade step has none.

**Fix.** `RowWrite.createSetNull` encodes as a cascade step does. A later `ALTER TABLE` encoded the buffered row again with the limit. `BufferConverter` now applies none,
since each write was checked when it was made.

**Cost.** None. The row counts toward the transaction's size limit. An added default can take a buffered row past 8 MiB, as it can a stored one.

**Test.** `WideRowTest.blockReadsANulledChildThatAnAddedDefaultTakesPastTheRowLimit` and `migrationNullsAChildThatAnAddedDefaultTakesPastTheRowLimit`.
