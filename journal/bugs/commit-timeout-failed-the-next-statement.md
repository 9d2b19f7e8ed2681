# A timeout during a COMMIT failed the next statement

Found by an independent model tester (clients). `BEGIN; DELETE ...; COMMIT; RESET statement_timeout` in one query gave 57014, and
the delete had committed.

## Cause

The statements of a query shared one cancellation. The timeout only ended the wait for the cascade, and stayed set.

## Fix

After a transaction has ended despite a timeout, the next statement gets a new cancellation. A cancel request still stops the rest
of the query.

Cost: none.

## Test

`FailedStatementTest.timeoutDuringACommitDoesNotFailTheNextStatement`, which gave 57014 before the fix.
