# A dump failed while an import followed

## Symptom

An independent model tester found it. `kindb dump` got 42501, although clients can read then.

## Cause

It dumped every table, including those of the import's schema.

## Fix

It omits that schema if the server refuses it, so a user's schema of the same name is kept. It says that the sequences lack their values until the finish.

## Test

`DumpTest.omitsTheTablesOfAnImportThatFollows`.
