# An import's batch did not count its index entries

**Found by** an independent model tester. While an import followed, an INSERT of 7 MB into a table with a trigram index stopped each node that took the import.

**Cause.** A batch was limited by its rows. Its six million entries went into one commit, without a limit or a reservation.

**Fix.** `EditedRows` counts the entries with the old rows as it computes them, and the existing 54000 halves the batch. `EditApplier` first waits for its memory in `write_buffers`.
`BulkLoader` had the same gap within one batch of `COPY` lines, and now commits its buffer between slices.

**Cost.** Each halving has computed up to the limit in vain, so such a batch takes about twice the work.

**Test.** `ImportTest.followsAnInsertWithMillionsOfIndexEntries`.
