# `public.tasks.id` could mean a WITH item or an alias

**Found by** an independent model tester of writes.

**Symptom.** `WITH tasks AS (...) DELETE FROM public.tasks WHERE EXISTS (SELECT FROM tasks WHERE tasks.id = public.tasks.id)` deleted every row.

**Cause.** `Scope.Relation.hasName` accepted any schema for an item without one, and a table's own schema before its alias.

**Fix.** A name with a schema matches only a relation of that schema that has no alias. Two items may share a name only if both are such relations.

**Cost.** A schema before an alias, which the manual listed as accepted, gives PostgreSQL's 42P01, except in [a stored view](stored-view-changed-its-meaning.md).

**Test.** `name_scopes.test`.
