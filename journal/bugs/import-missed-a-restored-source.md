# An import missed that its source was restored

## Symptom

An independent model tester found it. The source was restored from a disk snapshot, which included the slot. `finish` succeeded with the discarded rows, and without the new ones.

## Cause

The stream resumed at the stored LSN, and the source skipped all that it committed below it.

## Fix

Each connection checks that the source's WAL reaches the imported LSN. Since the WAL can grow past it, `finish` also compares all rows if the source's server has started after the first copy and the last successful `verify`.

Cost: after any restart of the source, and for an import of 0.4.0, the cutover takes as long as a `verify` unless one has run since. See [the cutover's design](../design/import-cutover-checks.md).

## Test

`ImportTest.refusesARestoredSourceEvenAfterItsWalHasGrown`.
