# After a rewrite, a waiting DELETE removed a row that had replaced its target

- **Found by:** An independent model tester (recorded histories).
- **Symptom:** A `DELETE` selected rows 1 and 3, and waited for row 1. Another session replaced row 3, gave it a child, and changed a column's type. The `DELETE` removed the new row and its child.
- **Cause:** A rewrite derives each copy's creation stamp from its source's key, so the waiter recognized its targets by their keys alone.
- **Fix:** A copy's key stamp is the creation stamp of its source, and the waiter compares that. Any other qualifying row gives 40001.
- **Rejected:** Deriving the creation stamp from the source's stamp. A rewrite that 0.2.0 had begun would then take its own copies for duplicates.
- **Cost:** Nine more bytes in each rewritten row. They counted toward the row limit at first, and independent model testers showed that a full row then failed its rewrite, and later its update. Added stamps no longer count. A waiter also gets 40001 if a node of 0.2.0 has copied its target, or a key column has changed since the rewrite.
- **Test:** `RowLockRecheckTest.waiterDeletesNoReplacementOfATargetAfterARewrite` and `RewriteRowLimitTest`. `waiterFindsARewrittenRowWhoseReferenceHasChanged` is expected to fail.
