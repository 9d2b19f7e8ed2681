# A regclass default did not follow a rename

**Found by** a model, in a review of the fixes of dumps.

**Symptom.** After a table, index or sequence was renamed, an `INSERT` that used a default such as `'tasks'::regclass::text` gave 42P01. A dump of such a default from 0.2.0 lacked the schema, so it did not load if the relation was outside `public`.

**Cause.** A default is stored as text, and a rename rewrote only calls of `nextval`. Release 0.2.0 stored the name as written, and each `INSERT` resolves it on its own search path.

**Fix.** A rename rewrites the constants that name the relation (`RegclassConstants`). A dump writes a name without a schema as `'p'::text::regclass`, which has the meaning that it had in the source.

**Cost.** A default from 0.2.0 follows no rename until `SET DEFAULT` stores it anew, since its schema cannot be inferred.

**Checks.** An independent model tester (fixes of dumps and snapshots) found the same mistake in CHECK constraints. Their constants now get a schema and follow renames too.

**Test.** `RegclassDefaultTest`, `DdlExecutorTest.defersOnlyRegclassNamesWithoutASchema`.
