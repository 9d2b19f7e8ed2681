# A dump succeeded, but did not restore

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** `kindb restore` failed on a `bpchar[]` column, on an identity whose sequence had been given another type, and on a 4.3 MB `text[]` of backslashes. A dropped schema `public` came back.
- **Cause:** `format_type` printed `character[]`, which means `character(1)[]`; the cast of a default had the same mistake. The dump omitted the sequence's type. A `COPY` line was limited to twice the row limit, but an array element's backslash takes four bytes.
- **Fix:** `ModifiedType.formatDeclaration` names the type for both callers. The dump adds `ALTER SEQUENCE ... AS` and `DROP SCHEMA public` where needed. A line may have 32 MiB. A first attempt put all options into `ALTER SEQUENCE`, which KinDB refuses.
- **Cost:** A `COPY` can buffer a line of twice the earlier length.
- **Test:** The `restores...` tests of `DumpTest`.
- **Still open:** A row that an added column's default takes past 8 MiB does not restore. Refusing that `ADD COLUMN` needs a scan of the table, and a higher limit for `COPY` only moves the boundary; neither was built. A row whose text exceeds 32 MiB does not restore either (`DumpTest.restoresRowWhoseTextExceedsTheLineLimit`): renaming an enum label multiplies the text of a stored array. The test's small nodes already refuse the line at their share of memory, 26,208 kB, so a higher line limit was not tried. PostgreSQL refuses two kinds of expression, which `BackupTest` has as expected failures.
