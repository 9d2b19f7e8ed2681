# PostgreSQL refused three kinds of dumps

## Symptom

An independent model tester found it. They had a view with `similarity` but no trigram index, a view with `GROUPING`, or a GIN index and no schema `public`.

## Cause

The extensions were derived from the indexes alone, and always went into `public`. A view stores `GROUPING` as a call of a quoted name.

## Fix

`ExtensionStatements` searches all definitions, and uses `pg_catalog` without `public`. The dump writes `GROUPING` as a keyword, which also covers the views that 0.4.0 has stored.

Cost: a remainder of two columns also creates `pg_trgm`.

## Test

`BackupTest.postgresLoadsView`.
