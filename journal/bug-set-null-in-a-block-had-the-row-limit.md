# SET NULL in a block was subject to the row limit

**Found by** a model, in a review of the fixes for large defaults.

**Symptom.** A transaction deleted a parent and read its child, which an added column's default had taken past 8 MiB. It got 54000, `row is too big`.

**Cause.** The transaction then applies the action itself, and encoded the child with the limit. A cascade step has none.

**Fix.** `RowWrite.createSetNull` encodes as a cascade step does.

**Cost.** None. The row counts toward the transaction's size limit. An `ALTER TABLE` of the child's table later in the block still encodes it with the row limit.

**Test.** `WideRowTest.blockReadsANulledChildThatAnAddedDefaultTakesPastTheRowLimit`. `migrationNullsAChildThatAnAddedDefaultTakesPastTheRowLimit` shows the open case, and is expected to fail.
