# Describe returned the columns of an older schema

- **Found by:** A model that read the protocol code.
- **Symptom:** After `ADD COLUMN`, a Describe of a prepared `SELECT *` listed the old columns. PostgreSQL gives 0A000, as KinDB did only at Execute.
- **Cause:** Describe returned the description from Parse.
- **Fix:** It plans the statement again under a confirmed catalog.
- **Cost:** One round trip for a Describe of a query that does not directly follow its Parse.
- **Test:** `DescribeTest`.
