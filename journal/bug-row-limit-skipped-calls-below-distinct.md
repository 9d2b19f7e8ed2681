# A row limit skipped the calls below DISTINCT

- **Found by:** An independent model tester (clients and SQL).
- **Symptom:** `SELECT DISTINCT nextval('s') * 0 FROM t` with a row limit of 1 drew one value. PostgreSQL draws all.
- **Cause:** [Calls wait for the client's demand](bug-row-limit-made-calls-for-later-rows.md), and `Distinct` streams its input, which PostgreSQL hashes or sorts first.
- **Fix:** Where calls wait for demand, a `Distinct` over a projection with calls reads all its input first.
- **Failed attempt:** Counting every output also drew all values for `DISTINCT ON (id) nextval(...)`, where PostgreSQL draws one. Only the keys count.
- **Regression:** That also applied under a `LIMIT`, where another tester got 54000 for 3 of 400,000 values. A `LIMIT` now ends the calls, as it does without a row limit (`limitEndsTheCallsBelowDistinct`).
- **Cost:** Such a query holds its distinct rows in memory, besides their keys.
- **Test:** `PortalTest.rowLimitDrawsAllSequenceValuesBelowDistinct` failed before the fix.
