# A function in WHERE missed its statement's earlier rows

Found by an independent model tester.

**How it showed.** `DELETE ... WHERE has_duplicate(id, email)` removed every copy. In RETURNING, a function saw the later rows.

**Cause.** Up to 16,384 targets were filtered before the first write, and each writer emitted whole batches.

**Fix.** The binder keeps such conjuncts out of the input, and each target is tested after the previous write. Writers take and emit single rows. The first version let a DELETE by primary key take the path that reads no row, and so skip the conjunct. Reading the optimizer showed that before any release.

**Cost.** One lock request for each row, and the conjunct cannot narrow a scan.

**Test.** `routines/row_order.test`.
