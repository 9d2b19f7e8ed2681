# ROLLBACK TO ignored cancel requests

Found by an independent model tester (follow-up of leads).

## How it showed

`ROLLBACK TO` after `CREATE INDEX` waited about 20 s for another session's cascade, in spite of a cancel request and `statement_timeout`.

## Cause

It passed no cancellation to its wait for cascades, and neither did `COMMIT`.

## Fix

Both pass that of their statement. This is safe because [a failed reversal can be repeated](repeated-rollback-to-loses-writes.md). The versions that follow the wait still run to their end.

## Cost

None.

## Test

`OnlineMigrationTest.waitForACascadeEndsAfterStatementTimeout`.
