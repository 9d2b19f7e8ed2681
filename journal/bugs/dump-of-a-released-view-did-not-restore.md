# The dump of two kinds of view of 0.4.0 did not restore

**Found by** an independent model tester of the fixes to name resolution.

**Symptom.** A restore stopped with 0A000 or 42P01 at a view that 0.4.0 had stored with the whole row of a one-column function, or with a schema before an alias.

**Cause.** Only [a stored text](stored-view-changed-its-meaning.md) had the old meaning of those names. A dump has that text, and `CREATE VIEW` bound it by today's rules.

**Fix.** There are two kinds of dump.

- One that 0.4.0 has written cannot change. Each such dump sets `kindb.copy_oversized_rows`, which marks the session that loads it, under `kindb restore` and psql alike.
  There, a query that `CREATE VIEW` refuses is bound as a stored text, and stored in the current form. A query that is valid today keeps its meaning.
- A new one must also load into PostgreSQL, where `o::text` would silently become `(1)`. So `DefinitionUpgrader` converts such views once. It waits for cluster version 6, since 0.4.0 names the function's column differently.

**Rejected.** Accepting the old text in every session: PostgreSQL gives it another result. Normalizing in `pg_get_viewdef`: each call would bind a view, and `system` would depend on `bind`.

**Cost.** After a start, each node binds the views whose text matches a pattern of the two forms, once.

**Test.** `ReleasedViewTest`. `dumpedDefinitionCanBeRestored` now sets the dump's setting, since without it the test contradicted `dumpedDefinitionNeverBecomesARow`.
