# A failed rebuild left a non-unique search index in use

**Found by** an independent model tester of [the fix for unique indexes](failed-rebuild-left-a-unique-index-in-use.md).

**Symptom.** An index of 0.4.0 had a `to_tsvector` and a negative `bigint` as an `oid`. Its rebuild failed with 22003, and queries kept missing the rows with changed lexemes.

**Cause.** Only a unique index was marked as stale, as if only a duplicate could fail a rebuild.

**Fix.** Every search index is marked, also a GIN index.

**Cost.** Queries do without that index until it is created again. Writes continue.

**Test.** `DefinitionUpgradeTest.otherSearchIndexIsStaleAfterAFailedRebuild`.
