# ON CONFLICT DO NOTHING was refused for the size of the rows that it skipped

**Found by** an independent model tester of the memory fixes.

**Symptom.** Repeating an import of 4,000 rows of 8 kB gave 54000 on a 512 MB node, although it wrote nothing.

**Cause.** The statement kept each conflicting row whole until its end. Those rows once exhausted the heap, and the fix for that counted them in the transaction's size.
But only DO UPDATE reads their values. DO NOTHING needs the keys, to wait for a writer, and the references, to tell whether the row is doomed.

**Fix.** For DO NOTHING, `ConflictFinder` keeps only the columns that are in a key or an index, which includes the references.

**Cost.** One copy of the value array for each conflict. A wide column that an expression index reads still counts.

**Test.** `TransactionMemoryTest.doNothingSkipsManyWideRows` and `doNothingSkipsManyWideRowsOfAPartialUniqueIndexInABlock`, which both got 54000.
