# A database with many columns could not be dumped

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** 600 empty tables of 26 columns gave 54000 on a 512 MB node.
- **Cause:** The dump's queries joined and sorted the whole catalog, within a statement's memory for sorts.
- **Fix:** Each query scans one catalog relation, and the command joins and sorts the rows.
- **Cost:** None seen.
- **Test:** `DumpTest.dumpsMoreColumnsThanTheServerCanSort`.
