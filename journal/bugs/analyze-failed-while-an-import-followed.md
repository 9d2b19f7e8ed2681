# ANALYZE without a table failed while an import followed

Found by an independent model tester.

## How it showed

`ANALYZE` gave 42501 for the schema `kindb_import`, although clients can read in that state.

## Cause

`BindContext.resolveAllTables` included the import's control tables.

## Fix

It omits them, for `VACUUM` too.

## Cost

None.

## Test

`ImportTest.acceptsAnalyzeOfAllTablesWhileFollowing`.
