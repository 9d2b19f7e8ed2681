# The DDL statements of a block did not yield

**Found by** a model developer, by trying the documented limits.

**Symptom.** Near the size limit of the catalog, queries of 100 `CREATE TABLE` statements kept a 512 MB node from answering for 8.5 s. With 4,000 tables, a 1 GB node repeatedly lost its links to the others.

**Cause.** DDL in a block waits for nothing and takes time in proportion to the catalog. A query yielded only after 64 statements.

**Fix.** The result of each DDL statement is delivered in the loop's next turn.

**Test.** `ComparisonWorkTest.yieldsBetweenTheDdlStatementsOfABlock` failed before the fix.
