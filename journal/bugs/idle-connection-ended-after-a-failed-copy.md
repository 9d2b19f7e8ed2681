# An idle connection was ended after a failed COPY

Found by an independent model tester (clients). `idle_in_transaction_session_timeout` ended a connection that had no transaction.

## Cause

Any message other than Query and Sync, including the rest of the COPY data, counted as the start of a transaction.

## Fix

Only Parse, Bind, Describe and Execute do.

Cost: none.

## Test

`ClientTimeoutTest.staysIdleAfterTheRemainderOfAFailedCopy`, which failed before the fix.
