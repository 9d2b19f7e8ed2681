# A dump omitted live rows of a table with a generated column

## Symptom

An independent model tester found it. `kindb dump` exited with 0 and omitted 600 of 900 live rows. A cascade was running through a table whose generated column preceded its foreign key.

## Cause

`PendingDeletes` read the children of deleted parents with `SELECT c.*`, which has the generated columns, and indexed the fields as those of `COPY`, which omits them. So the value of another column counted as the key of a deleted parent.

## Fix

The query names the columns of `DumpTable.columns`, to which all indexes refer. No other query of the dump has `*`. It costs nothing.

## Test

`DumpTest.omitsOnlyPendingDeleteRowsOfATableWithAGeneratedColumn`.
