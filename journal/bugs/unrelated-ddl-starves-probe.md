# Unrelated DDL starved a large delete

**Found by** an independent model tester of scale.

**Symptom.** With one `ALTER TABLE` of another table each second, the delete of 500,000 rows above a RESTRICT table got 40001
after 61 s.

**Cause.** Each catalog version refused the probe's next read, and the statement began again at the root. Expansions and ON UPDATE
actions did the same.

**Fix.** An `AttemptFence` moves the reads, locks and commit of a confirmed attempt to a later version, if that has the same
written and locked tables, descendants, ancestors and privileges (`CheckedCatalog`). A probe already outlived leadership
transfers, since its locks follow them; a crash of its root's leader still repeats it.

**Cost.** An attempt that meets a new version compares those parts of the two catalogs.

**Test.** `LongCheckTest`. All five statements of `statementOutlivesUnrelatedSchemaChanges` failed before the fix.
