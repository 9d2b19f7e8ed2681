# A dump failed if its test of a CHECK raised an error

## Symptom

An independent model tester found it, in the unreleased fix of [dump-with-zoned-check-did-not-restore.md](dump-with-zoned-check-did-not-restore.md). With `CHECK (created <= extract(epoch FROM now())::int)`, every `kindb dump` of the database failed with "integer out of range". Release 0.4.0 dumped it.

## Cause

The dump evaluates such checks in UTC and a century later, where this cast overflows, and the error ended the dump. The later test also left `age(birth)` at today's value, so a check of a maximum age stayed validated.

## Fix

The test runs under a savepoint. After a data exception the table's checks are tested one at a time, and one that raises it is dumped as `NOT VALID`, since it would stop a restore too. `age` with one argument grows by the century.

Cost: one more scan for each such check of a table that has one that raises an error.

## Test

`DumpTest.dumpsChecksThatRaiseAnErrorInUtcOrLaterAsNotValid` and `dumpsCheckOfAMaximumAgeAsNotValid`.
