# A valid transaction under a deferrable key stopped an import

## Symptom

An independent model tester found it. An `UPDATE` that renumbered 11,000 rows under a `DEFERRABLE UNIQUE` key stopped the import for good with 23505.

## Cause

A large transaction is applied in parts, and each part enforced every unique index.

## Fix

The follower enforces no deferrable key. `finish` checks each of them as a whole, since a source with disabled triggers can have real duplicates. An import that 0.4.0 has stopped resumes.

Cost: up to 0.8 s more in `finish` for 500,000 rows.

## Test

`ImportTest.checksADeferrableKeyOnlyForWholeTransactions`.
