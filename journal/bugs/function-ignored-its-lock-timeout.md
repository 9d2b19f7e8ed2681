# A function ignored its lock_timeout

Found by an independent model tester.

**How it showed.** Its UPDATE waited without a limit.

**Cause.** Nested statements used the settings of their caller's start.

**Fix.** Each takes the session's current settings.

**Cost.** None.

**Test.** `NestedStatementTest.functionHasItsOwnLockTimeout`.
