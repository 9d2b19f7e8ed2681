# A name in `search_path` missed its schema, and statements hit the next one

**Found by** an independent model tester (clients).

**Symptom.** With `search_path=Ärzte,public`, or a name above 63 bytes, `DELETE FROM tasks` emptied `public.tasks`.

**Cause.** The setting had its own copy of the identifier rules, which folded all of Unicode and did not truncate. The path then named
a schema that does not exist, and such a schema is skipped.

**Fix.** The copy is gone: the setting uses `Identifiers.unquoteIdentifier`, as `regclass` and `nextval` already did.

**Cost.** None.

**Test.** `sql/compatible/search_path_identifiers.test`, which also runs on PostgreSQL. It failed before the fix.
