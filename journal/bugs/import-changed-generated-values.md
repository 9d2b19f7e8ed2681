# An import changed the values of generated columns

## Symptom

An independent model tester found it. A slug that was generated with `lower` and `\W` had another value in KinDB than in a source with a UTF-8 locale. `start`, `verify` and `finish` all succeeded.

## Cause

Logical replication omits generated values, so KinDB computes them. `verify` used `COPY table`, which omits them too.

## Fix

`verify` selects them, and `finish` compares each table that has one before it drops the source's slot. After a difference the import keeps following.

Cost: `finish` takes 5.8 to 6.1 s instead of 1.9 to 2.1 s for such a table of 500,000 rows. See [the cutover's design](../design/import-cutover-checks.md).

## Test

`ImportTest.finishWaitsForGeneratedValuesToBeEqual`.
