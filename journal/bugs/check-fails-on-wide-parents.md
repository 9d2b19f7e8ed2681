# `kindb check` failed on wide parent rows

- **Found by:** An independent model tester (operator's tools).
- **Symptom:** 600 parents of 250 kB gave 54000 on a 512 MB node.
- **Cause:** `IndexAudit` held 256 whole parents to test that they exist.
- **Fix:** It keeps only their existence, one round of reads at a time.
- **Cost:** None seen.
- **Test:** `CheckViewTest.checksReferencesToWideParents`.
