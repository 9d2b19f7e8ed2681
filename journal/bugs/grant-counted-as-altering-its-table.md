# GRANT and REVOKE counted as altering their table

Found by an independent model tester.

## How it showed

A `REVOKE` waited for the whole background build of an index on its table. Since the allowlist, a block that granted a table and then queried any other one also locked the granted table. PostgreSQL takes no lock for either statement.

## Cause

They resolved their relations as DDL on a table does, which records the table as named.

## Fix

They only look the relation up. A grant is stored in its role, and a background job neither renames nor replaces a table.

## Cost

None.

## Test

`BackgroundJobTest.unrelatedStatementsDoNotWait` and `TableLockRuleTest.grantAltersNoTable`.
