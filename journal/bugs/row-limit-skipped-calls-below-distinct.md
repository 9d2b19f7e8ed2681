# A row limit skips the calls below DISTINCT (open)

- **Found by:** An independent model tester (clients and SQL).
- **Symptom:** `SELECT DISTINCT nextval('s') * 0 FROM t` with a row limit of 1 draws one value. PostgreSQL draws all.
- **Cause:** [Calls wait for the client's demand](row-limit-made-calls-for-later-rows.md), and `Distinct` streams its input, which PostgreSQL hashes or sorts first.
- **Failed attempts:** A `Distinct` over calls read all its input first. A tester then got 54000 for a `LIMIT 3` of 400,000 values. With a direct `LIMIT` exempt, the next tester got it through a `WITH` item and a join.
  A refused query is worse than unused sequence values, so the fix was undone.
- **Tests:** `PortalTest.rowLimitDrawsAllSequenceValuesBelowDistinct` is expected to fail. `limitEndsTheCallsBelowDistinct` has the regression.
