# An import changed definitions without listing them

## Symptom

An independent model tester found it. With `--skip-unsupported`, a default on the sequence of an omitted table vanished. `lower` on a column with `COLLATE "C"` changed its result, also in a unique index. And a domain whose default calls a function was refused.

## Cause

An omitted table was dropped with `CASCADE` after all definitions existed. The collation `C` counted as KinDB's, although it maps only ASCII letters. Domains were created before any function.

## Fix

Omitted tables are dropped before anything depends on them, so a dependent definition works or is listed. Case mapping under `C` in an index, constraint, default, generated column or view is listed. Domains that fail are tried again with the functions.

## Test

`ImportTest.listsWhatNeedsAnOmittedTableOrAsciiCaseMapping`.
